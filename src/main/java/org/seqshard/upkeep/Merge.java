package org.seqshard.upkeep;

import java.util.List;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.Command;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeFiles;
import org.seqshard.wire.Recipe;
import org.seqshard.wire.ReplaceFiles;

/** Replaces some files of a range with one of each kind. Loads go on meanwhile. */
record Merge(Catalog catalog, FileStore store, Holders holders) {
  void run(CatalogState begun, Range range, List<FileRef> inputs) {
    // The pin keeps clean-up off the outputs, however long the merge takes.
    try (var _ = catalog.hold()) {
      if (!still(catalog.current(), range).getFilesList().containsAll(inputs)) {
        throw new SeqshardException(
            ErrorCode.CONFLICT, "Another thread has just merged the files.");
      }
      List<Recipe> merged =
          BulkMemory.OF_HEAP.untilDone(
              () -> new Rewriter(store, begun).merge(inputs, range.getLow(), range.getHigh()));
      CatalogState state = catalog.current();
      var replace =
          ReplaceFiles.newBuilder()
              .addAllRemoved(inputs.stream().map(FileRef::getName).toList())
              .setAdded(
                  RangeFiles.newBuilder()
                      .setRange(range.getId())
                      .addAllFiles(Rewriter.outputs(merged))
                      .addAllHolders(holders.ofMerged(state, still(state, range), merged)));
      catalog
          .submit(Command.newBuilder().setReplaceFiles(replace).setClaim(state.index()))
          .orThrow();
    }
  }

  /** The range as a later state has it. */
  static Range still(CatalogState state, Range range) {
    return state
        .range(range.getId())
        .orElseThrow(
            () -> new SeqshardException(ErrorCode.CONFLICT, "The range was split or purged."));
  }
}
