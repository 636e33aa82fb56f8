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

/**
 * What one pass over a genome's bases finds.
 *
 * @param digest covers every header and letter. Stored samples are known by it, so it must not
 *     change.
 * @param checksum the CRC-32C of the packed words
 * @param gapsAreBlank whether they hold only A, as they do in any genome that was packed from text
 */
record GenomeDigest(ByteString digest, int checksum, boolean gapsAreBlank) {
  private static final int STEP_BASES = 1 << 16;

  static GenomeDigest of(PackedGenome genome) {
    Hasher hasher = Hashing.sha256().newHasher().putInt(genome.contigs().size());
    for (PackedGenome.Contig contig : genome.contigs()) {
      hasher.putInt(contig.header().length()).putString(contig.header(), UTF_8);
      hasher.putLong(contig.end());
    }
    var checksum = new CRC32C();
    boolean blank = true;
    long[] words = new long[Bases.words(STEP_BASES)];
    var bytes = ByteBuffer.allocate(STEP_BASES / 4).order(LITTLE_ENDIAN);
    long end = PackedGenome.padded(genome.length());
    for (long at = 0; at < end; at += STEP_BASES) {
      int count = (int) Math.min(STEP_BASES, end - at);
      genome.bases().read(at, count, words);
      bytes.asLongBuffer().put(words, 0, count / WINDOW);
      hasher.putBytes(bytes.array(), 0, count / 4);
      checksum.update(bytes.array(), 0, count / 4);
      int[] gaps = genome.gapsWithin(at, at + count);
      for (int i = 0; i < gaps.length; i += 2) {
        blank &= isBlank(words, gaps[i], gaps[i + 1]);
      }
      blank &= isBlank(words, (int) Math.min(count, genome.length() - at), count);
    }
    hasher.putLong(0);
    MemorySegment spelling = genome.spelling();
    for (long at = 0; at < spelling.byteSize(); at += STEP_BASES) {
      hasher.putBytes(
          spelling.asSlice(at, Math.min(STEP_BASES, spelling.byteSize() - at)).asByteBuffer());
    }
    return new GenomeDigest(
        ByteString.copyFrom(hasher.hash().asBytes()), (int) checksum.getValue(), blank);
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
