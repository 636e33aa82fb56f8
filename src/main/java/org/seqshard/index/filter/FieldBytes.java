package org.seqshard.index.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.wire.Field;

/**
 * A row's fields, other than numbers, as bytes: text in UTF-8, a score as a big-endian double, and
 * attributes as alternating keys and values. Null stands for a null and for no attributes.
 */
public final class FieldBytes {
  private FieldBytes() {}

  public static byte @Nullable [] encode(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Double score -> Longs.toByteArray(Double.doubleToLongBits(score));
      case Map<?, ?> attributes -> attributes.isEmpty() ? null : encodeAttributes(attributes);
      default -> ((String) value).getBytes(UTF_8);
    };
  }

  private static byte[] encodeAttributes(Map<?, ?> attributes) {
    var out = new ByteWriter();
    attributes.forEach((key, value) -> out.text((String) key).text((String) value));
    return out.toArray();
  }

  public static @Nullable Object decode(Field field, byte @Nullable [] bytes) {
    if (bytes == null) {
      return field == Field.ATTRIBUTES ? Map.of() : null;
    }
    return switch (field) {
      case SCORE -> Double.longBitsToDouble(Longs.fromByteArray(bytes));
      case ATTRIBUTES -> decodeAttributes(bytes);
      default -> new String(bytes, UTF_8);
    };
  }

  private static Map<String, String> decodeAttributes(byte[] bytes) {
    Map<String, String> attributes = new LinkedHashMap<>();
    for (var in = new ByteReader(MemorySegment.ofArray(bytes), 0); in.hasMore(); ) {
      attributes.put(in.text(), in.text());
    }
    return Collections.unmodifiableMap(attributes);
  }
}
