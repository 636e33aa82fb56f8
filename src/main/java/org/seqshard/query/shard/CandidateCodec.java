package org.seqshard.query.shard;

import com.carrotsearch.hppc.LongArrayList;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.BitPacking;

/**
 * Ascending candidates as they travel. All of a repeat's pass in and out of one gateway, so each
 * takes about three bytes instead of eight. The numbers are varints.
 *
 * <pre>
 * how many there are
 * the bits that the patterns need
 * for each candidate:
 *   its offset less the one before in its family, its pattern, and a bit if it starts a family
 *   if so, its key less the one before
 * </pre>
 */
public final class CandidateCodec {
  /** The most that one seek may find, which bounds them to 16 MB. */
  public static final int MAX_CANDIDATES = 2_000_000;

  private static final int MOST_BYTES = 10;

  private CandidateCodec() {}

  public static ByteString pack(long[] candidates, int from, int to) {
    int patterns = 0;
    for (int i = from; i < to; i++) {
      patterns |= Candidate.pattern(candidates[i]);
    }
    int patternBits = BitPacking.bitsFor(patterns);
    byte[] bytes = new byte[MOST_BYTES * (1 + to - from)];
    var out = CodedOutputStream.newInstance(bytes);
    try {
      out.writeUInt32NoTag(to - from);
      out.writeUInt32NoTag(patternBits);
      for (int i = from, key = 0, offset = 0; i < to; i++) {
        int keyStep = Candidate.key(candidates[i]) - key;
        int step = Candidate.offset(candidates[i]) - (keyStep == 0 ? offset : 0);
        long place = (long) step << patternBits | Candidate.pattern(candidates[i]);
        out.writeUInt64NoTag(place << 1 | (keyStep == 0 ? 0 : 1));
        if (keyStep != 0) {
          out.writeUInt32NoTag(keyStep);
        }
        key += keyStep;
        offset = Candidate.offset(candidates[i]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(bytes, 0, out.getTotalBytesWritten());
  }

  /** How many {@link #unpack} would add. */
  public static int count(ByteString bytes) {
    try {
      return bytes.isEmpty() ? 0 : bytes.newCodedInput().readUInt32();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds the candidates to the list. */
  public static void unpack(ByteString bytes, LongArrayList candidates) {
    if (bytes.isEmpty()) {
      return;
    }
    CodedInputStream in = bytes.newCodedInput();
    try {
      candidates.ensureCapacity(candidates.size() + in.readUInt32());
      int patternBits = in.readUInt32();
      for (int key = 0, offset = 0; !in.isAtEnd(); ) {
        long place = in.readUInt64();
        if ((place & 1) != 0) {
          key += in.readUInt32();
          offset = 0;
        }
        offset += (int) (place >>> (patternBits + 1));
        candidates.add(Candidate.of(key, offset, (int) (place >>> 1) & ~(-1 << patternBits)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
