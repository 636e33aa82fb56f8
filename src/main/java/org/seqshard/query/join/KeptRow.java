package org.seqshard.query.join;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.index.filter.FieldBytes;
import org.seqshard.index.filter.Row;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.wire.Field;

/** A row of a {@link LocusIndex}, and its encoding. The index keeps the start itself. */
final class KeptRow extends Row {
  private final List<Field> values;
  private final @Nullable Object[] decoded;

  KeptRow(Side side) {
    this.values = side.extras().stream().filter(field -> !isNumber(field)).toList();
    this.decoded = new Object[values.size()];
  }

  ByteWriter encode(Row row, ByteWriter out) {
    out.number(row.end).number(row.strand.code()).number(row.sample).text(row.chrom);
    out.number(row.motif).number(row.mismatches);
    for (Field field : values) {
      out.blob(FieldBytes.encode(row.value(field)));
    }
    return out;
  }

  static long end(MemorySegment encoded) {
    return new ByteReader(encoded, 0).number();
  }

  void decode(long start, ByteReader in) {
    this.start = start;
    end = in.number();
    strand = Strand.ofCode(in.smallNumber());
    sample = in.smallNumber();
    chrom = in.text();
    motif = in.smallNumber();
    mismatches = in.smallNumber();
    for (int i = 0; i < decoded.length; i++) {
      decoded[i] = FieldBytes.decode(values.get(i), in.blob());
    }
  }

  @Override
  public @Nullable Object value(Field field) {
    int index = values.indexOf(field);
    return index < 0 ? super.value(field) : decoded[index];
  }
}
