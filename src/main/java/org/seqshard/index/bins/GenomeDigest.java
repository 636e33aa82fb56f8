package org.seqshard.index.bins;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.seqshard.index.dna.Bases.WINDOW;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.seqshard.index.dna.Bases;

/** What a pass over a genome's bases finds. It is given them in order, a step at a time. */
final class GenomeDigest {
  private static final int SPELLING_STEP_BYTES = 1 << 16;

  private final PackedGenome genome;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer bytes =
      ByteBuffer.allocate(PackedGenome.STEP_BASES / 4).order(LITTLE_ENDIAN);
  private boolean blank = true;

  GenomeDigest(PackedGenome genome) {
    this.genome = genome;
    hasher.putInt(genome.contigs().size());
    for (PackedGenome.Contig contig : genome.contigs()) {
      hasher.putInt(contig.header().length()).putString(contig.header(), UTF_8);
      hasher.putLong(contig.end());
    }
  }

  /** As a {@link PackedGenome.Steps}. */
  void add(long at, int count, long[] words) {
    bytes.asLongBuffer().put(words, 0, count / WINDOW);
    hasher.putBytes(bytes.array(), 0, count / 4);
    checksum.update(bytes.array(), 0, count / 4);
    int[] gaps = genome.gapsWithin(at, at + count);
    for (int i = 0; i < gaps.length; i += 2) {
      blank &= isBlank(words, gaps[i], gaps[i + 1]);
    }
    blank &= isBlank(words, (int) Math.min(count, genome.length() - at), count);
  }

  /** The CRC-32C of the packed words. */
  int checksum() {
    return (int) checksum.getValue();
  }

  /** Whether they hold only A, as they do in any genome that was packed from text. */
  boolean gapsAreBlank() {
    return blank;
  }

  /** Covers every header and letter. Stored samples are known by it, so it must not change. */
  ByteString finish() {
    hasher.putLong(0);
    MemorySegment spelling = genome.spelling();
    for (long at = 0; at < spelling.byteSize(); at += SPELLING_STEP_BYTES) {
      hasher.putBytes(
          spelling
              .asSlice(at, Math.min(SPELLING_STEP_BYTES, spelling.byteSize() - at))
              .asByteBuffer());
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  private static boolean isBlank(long[] words, int from, int to) {
    for (int at = from; at < to; at += WINDOW) {
      if (Bases.window(words, at) >>> (2 * Math.max(0, at + WINDOW - to)) != 0) {
        return false;
      }
    }
    return true;
  }
}
