package org.seqshard.index.regions;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.index.filter.FieldBytes;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.wire.Field;

/**
 * A region on its way into a file.
 *
 * @param strand its code
 * @param details the fields of {@link #DETAILS}, as {@link FieldBytes}
 */
public record StoredRegion(long start, long end, int strand, byte[] @Nullable [] details) {
  static final List<Field> DETAILS = List.of(Field.NAME, Field.TYPE, Field.SCORE, Field.ATTRIBUTES);
  static final int NAME = DETAILS.indexOf(Field.NAME);

  static StoredRegion of(Region region) {
    byte[] @Nullable [] details = {
      FieldBytes.encode(region.name()),
      FieldBytes.encode(region.type()),
      FieldBytes.encode(region.score()),
      FieldBytes.encode(region.attributes())
    };
    return new StoredRegion(region.start(), region.end(), region.strand().code(), details);
  }

  StoredRegion withAttributes(Map<String, String> attributes) {
    byte[] @Nullable [] changed = details.clone();
    changed[DETAILS.indexOf(Field.ATTRIBUTES)] = FieldBytes.encode(attributes);
    return new StoredRegion(start, end, strand, changed);
  }

  byte @Nullable [] name() {
    return details[NAME];
  }

  ByteWriter writeTo(ByteWriter out) {
    out.number(start).number(end - start).number(strand);
    for (byte[] detail : details) {
      out.blob(detail);
    }
    return out;
  }

  static StoredRegion read(ByteReader in) {
    long start = in.number();
    long end = start + in.number();
    int strand = in.smallNumber();
    byte[] @Nullable [] details = {in.blob(), in.blob(), in.blob(), in.blob()};
    return new StoredRegion(start, end, strand, details);
  }
}
