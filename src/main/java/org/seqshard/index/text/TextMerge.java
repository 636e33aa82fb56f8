package org.seqshard.index.text;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileRef;

/** Merges TEXT files, family by family. Dictionaries are kept whole, since offsets never move. */
public final class TextMerge {
  private TextMerge() {}

  /** Keeps the families from the low key up to the high one, and the bins of retained samples. */
  public static Optional<FileRef> merge(
      List<StoredFile> files, int lowKey, int highKey, IntPredicate retained, FileStore store) {
    var index = new TextIndex(files);
    try (var out = new TextFileWriter(store, _ -> {})) {
      for (int key = index.nextFamily(lowKey); key < highKey; key = index.nextFamily(key + 1)) {
        int family = key;
        WorkMemory.passing(
            () -> mergeChunks(family, index.family(family).dictionary().chunks(), out));
        mergeBlocks(key, index.family(key).blocks(), retained, out);
      }
      return out.finish();
    }
  }

  private static void mergeChunks(int key, List<Chunk> chunks, TextFileWriter out) {
    for (int from = 0, to = 1; from < chunks.size(); to++) {
      if (to == chunks.size() || chunks.get(to).start() != chunks.get(to - 1).end()) {
        out.addChunk(key, Chunk.join(chunks.subList(from, to)));
        from = to;
      }
    }
  }

  private static void mergeBlocks(
      int key, List<Block> blocks, IntPredicate retained, TextFileWriter out) {
    // If they fill more than one block, each still gets a run of sample ids.
    blocks.sort(Comparator.comparingInt(block -> block.sample(0)));
    for (Block block : blocks) {
      IntPredicate kept = lane -> !block.has(lane) || retained.test(block.sample(lane));
      boolean wideEnough = blocks.size() == 1 || block.size() > Block.MAX_LANES * 3 / 4;
      if (wideEnough && IntStream.range(0, block.size()).allMatch(kept)) {
        out.copyBlock(key, block);
      } else {
        block.decode(kept).forEach(out::addBin);
      }
    }
  }
}
