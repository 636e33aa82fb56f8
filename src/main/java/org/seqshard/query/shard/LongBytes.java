package org.seqshard.query.shard;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.carrotsearch.hppc.LongArrayList;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** Look-ups as they travel: little-endian longs, copied in bulk. */
public final class LongBytes {
  private LongBytes() {}

  public static ByteString pack(LongArrayList values) {
    var bytes = ByteBuffer.allocate(values.size() * Long.BYTES).order(LITTLE_ENDIAN);
    bytes.asLongBuffer().put(values.buffer, 0, values.size());
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  public static long[] unpack(ByteString bytes) {
    long[] values = new long[bytes.size() / Long.BYTES];
    bytes.asReadOnlyByteBuffer().order(LITTLE_ENDIAN).asLongBuffer().get(values);
    return values;
  }
}
