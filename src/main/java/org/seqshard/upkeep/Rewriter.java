package org.seqshard.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.text.TextIndex;
import org.seqshard.ingest.build.VisibleRecords;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Recipe;

/**
 * Writes files of one catalog state again, without what none of its retained versions shows. Files
 * of a later state could hold samples that this one does not know.
 */
final class Rewriter {
  /** A run takes some kilobytes however few entries it has, so halving smaller ones never ends. */
  private static final int LEAST_SPLIT_ENTRIES = 512;

  private final FileStore store;
  private final VisibleRecords shown;

  Rewriter(FileStore store, CatalogState state) {
    this.store = store;
    this.shown = new VisibleRecords(state.samples());
  }

  /** At most one file of each kind, with the keys from low up to high. */
  List<Recipe> merge(List<FileRef> files, Bound low, Bound high) {
    List<Recipe> merged = new ArrayList<>();
    for (List<FileRef> ofKind : MergePolicy.byKind(files)) {
      List<StoredFile> inputs = store.open(ofKind);
      Optional<FileRef> output =
          ofKind.getFirst().getKind() == FileKind.SUFFIXES
              ? SuffixRuns.merge(inputs, low, high, store)
              : BinRangeFiles.merge(
                  inputs,
                  (int) low.getKey(),
                  (int) high.getKey(),
                  shown.samples()::get,
                  shown,
                  store);
      // A merge is long, and damage that came after a check would get fresh checksums.
      inputs.forEach(StoredFile::checkWhole);
      var recipe = Recipe.newBuilder().addAllInputs(ofKind).setLow(low).setHigh(high);
      output.ifPresent(file -> merged.add(recipe.setOutput(file).build()));
    }
    return merged;
  }

  static List<FileRef> outputs(List<Recipe> recipes) {
    return recipes.stream().map(Recipe::getOutput).toList();
  }

  /** Where to halve a range, unless it is one family or a handful of suffixes. */
  static Optional<Bound> median(Range range, FileStore store) {
    List<StoredFile> files = store.open(range.getFilesList());
    if (range.getKind() == RangeKind.SUFFIX_RANGE) {
      long entries = files.stream().mapToLong(SuffixRuns::entries).sum();
      return entries < LEAST_SPLIT_ENTRIES ? Optional.empty() : SuffixCuts.median(files);
    }
    TextIndex text = BinRange.open(files).text();
    List<Integer> families = new ArrayList<>();
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      families.add(key);
    }
    return families.size() < 2
        ? Optional.empty()
        : Optional.of(Bound.newBuilder().setKey(families.get(families.size() / 2)).build());
  }
}
