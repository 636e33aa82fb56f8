package org.seqshard.index.bins;

import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.spill.Bisect;

/**
 * A genome's contigs end to end, outside the heap.
 *
 * @param words packed as in {@link Bases}, with A in the gaps and two spare words
 * @param gaps ascending pairs of start and end
 * @param spelling as in {@link Spelling}
 */
record PackedGenome(
    List<Contig> contigs, MemorySegment words, MemorySegment gaps, MemorySegment spelling) {
  private static final int GAP_BYTES = 2 * Long.BYTES;
  private static final int DIGEST_STEP_BYTES = 1 << 20;

  /** The positions {@code start} to {@code end - 1} of the whole genome. */
  record Contig(String name, String header, long start, long end) {}

  long length() {
    return contigs.isEmpty() ? 0 : contigs.getLast().end();
  }

  long word(long index) {
    return words.getAtIndex(LONG, index);
  }

  long window(long position) {
    long index = position / Bases.WINDOW;
    return Bases.join(word(index), word(index + 1), (int) (position % Bases.WINDOW));
  }

  /** The gaps between two positions, clipped to them and counted from the first. */
  int[] gapsWithin(long from, long to) {
    long count = gaps.byteSize() / GAP_BYTES;
    long first = Bisect.first(0, count, gap -> gapEnd(gap) > from);
    var found = new IntArrayList(0);
    for (long gap = first; gap < count && Math.max(gapStart(gap), from) < to; gap++) {
      found.add((int) Math.max(gapStart(gap) - from, 0), (int) (Math.min(gapEnd(gap), to) - from));
    }
    return found.toArray();
  }

  private long gapStart(long gap) {
    return gaps.get(LONG, gap * GAP_BYTES);
  }

  private long gapEnd(long gap) {
    return gaps.get(LONG, gap * GAP_BYTES + Long.BYTES);
  }

  /** Covers every header and letter. Hashing the packed form reads a quarter of the bytes. */
  ByteString digest() {
    Hasher hasher = Hashing.sha256().newHasher().putInt(contigs.size());
    for (Contig contig : contigs) {
      hasher.putInt(contig.header().length()).putString(contig.header(), StandardCharsets.UTF_8);
      hasher.putLong(contig.end());
    }
    for (MemorySegment part : List.of(words, spelling)) {
      for (long at = 0; at < part.byteSize(); at += DIGEST_STEP_BYTES) {
        hasher.putBytes(
            part.asSlice(at, Math.min(DIGEST_STEP_BYTES, part.byteSize() - at)).asByteBuffer());
      }
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
