package org.seqshard.index.range;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.bins.Spellings;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.marks.MarksBuilder;
import org.seqshard.index.marks.MarksIndex;
import org.seqshard.index.marks.TrackLayers;
import org.seqshard.index.regions.RegionFiles;
import org.seqshard.index.regions.Retained;
import org.seqshard.index.released.ReleasedRegions;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.text.NewText;
import org.seqshard.index.text.TextBuilder;
import org.seqshard.index.text.TextIndex;
import org.seqshard.index.text.TextMerge;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Merges files of a bin range. A split is two merges with narrower bounds. */
public final class BinRangeFiles {
  private BinRangeFiles() {}

  /**
   * Streams any of a range's files of one kind into one file, with the keys from low up to high and
   * what is retained of samples and tracks. Empty if nothing is left.
   */
  public static Optional<FileRef> merge(
      List<StoredFile> files,
      int lowKey,
      int highKey,
      IntPredicate samples,
      Retained tracks,
      FileStore store) {
    FileKind kind = files.getFirst().ref().getKind();
    if (BinRange.ofKind(files, kind).size() != files.size()) {
      throw new IllegalArgumentException("files of several kinds");
    }
    return switch (kind) {
      case TEXT -> TextMerge.merge(files, lowKey, highKey, samples, store);
      case MARKS -> new MarksIndex(files).merge(lowKey, highKey, tracks, store);
      case REGIONS -> RegionFiles.merge(files, lowKey, highKey, tracks, store);
      case SPELLINGS -> new Spellings(files).merge(lowKey, highKey, samples, store);
      case DIRECTORIES -> DirectoryFiles.merge(files, lowKey, highKey, samples, store);
      case LOCAL_PLAIN, LOCAL_VARIANTS -> SuffixRuns.mergeFamilies(files, lowKey, highKey, store);
      default -> throw new IllegalArgumentException("a bin range has no " + kind + " files");
    };
  }

  /**
   * Replaces all of a range's files with ones that hold nothing of what is not retained. The bins
   * are tiled against empty dictionaries, so offsets change and the suffix array must be rebuilt.
   *
   * @param holders the retained contents of tracks
   */
  public static List<FileRef> rebuild(
      List<StoredFile> files,
      BitSet samples,
      Retained tracks,
      TrackLayers holders,
      FileStore store,
      NewText newText) {
    List<FileRef> written = new ArrayList<>();
    BinRange old = BinRange.open(BinRange.ofKind(files, FileKind.TEXT));
    try (var builder = new TextBuilder(new TextIndex(List.of()), store, newText)) {
      TextIndex text = old.text();
      for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
        old.texts(key, samples, (bin, sample) -> builder.add(sample, bin));
      }
      builder.finish().ifPresent(written::add);
    }
    for (FileKind kind : List.of(FileKind.REGIONS, FileKind.DIRECTORIES, FileKind.SPELLINGS)) {
      List<StoredFile> ofKind = BinRange.ofKind(files, kind);
      if (kind == FileKind.REGIONS && ofKind.stream().anyMatch(StoredFile::isReleasedFormat)) {
        RegionFiles.write(
                labels ->
                    ofKind.stream().flatMap(file -> ReleasedRegions.cursors(file, tracks, labels)),
                store)
            .ifPresent(written::add);
      } else if (!ofKind.isEmpty()) {
        merge(ofKind, 0, Candidate.KEYS, samples::get, tracks, store).ifPresent(written::add);
      }
    }
    BinRange rebuilt = BinRange.open(store.open(written));
    MarksBuilder.build(rebuilt.text(), rebuilt.marks(), rebuilt.regions(), holders, store)
        .ifPresent(written::add);
    return written;
  }
}
