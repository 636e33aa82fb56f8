package org.seqshard.query.sql.scan;

import static org.seqshard.wire.Field.ATTRIBUTES;
import static org.seqshard.wire.Field.CHROM;
import static org.seqshard.wire.Field.CHROM_END;
import static org.seqshard.wire.Field.CHROM_START;
import static org.seqshard.wire.Field.MISMATCHES;
import static org.seqshard.wire.Field.MOTIF;
import static org.seqshard.wire.Field.NAME;
import static org.seqshard.wire.Field.SAMPLE;
import static org.seqshard.wire.Field.SCORE;
import static org.seqshard.wire.Field.SEQUENCE;
import static org.seqshard.wire.Field.STRAND;
import static org.seqshard.wire.Field.TRACK;
import static org.seqshard.wire.Field.TYPE;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.Field;

/**
 * A scan whose values are still to be filled in. Immutable, and shared by the queries of a shape.
 */
public record ScanSpec(Side left, @Nullable Join join, List<ScanColumn> columns) {
  public static final ScanSpec MATCHES =
      table(true, MOTIF, SAMPLE, CHROM, CHROM_START, CHROM_END, STRAND, MISMATCHES, SEQUENCE);
  public static final ScanSpec REGIONS =
      table(
          false,
          SAMPLE,
          TRACK,
          CHROM,
          CHROM_START,
          CHROM_END,
          STRAND,
          NAME,
          SCORE,
          TYPE,
          ATTRIBUTES);

  /** The right side, and how a left row must lie to a right row. */
  public record Join(Side right, FitSpec fit) {}

  private static ScanSpec table(boolean matches, Field... fields) {
    Stream<ScanColumn> plain = Stream.of(fields).map(field -> new ScanColumn.Plain(field, false));
    return new ScanSpec(
        Side.whole(matches),
        null,
        Stream.concat(plain, Stream.of(new ScanColumn.Locus(false))).toList());
  }

  public Side side(boolean right) {
    return right ? Objects.requireNonNull(join).right() : left;
  }

  public ScanSpec withSide(boolean right, Side side) {
    return right
        ? new ScanSpec(left, new Join(side, Objects.requireNonNull(join).fit()), columns)
        : new ScanSpec(side, join, columns);
  }

  public ScanSpec withColumns(List<ScanColumn> changed) {
    return new ScanSpec(left, join, List.copyOf(changed));
  }

  public boolean grouped() {
    return columns.stream().anyMatch(ScanColumn.Total.class::isInstance);
  }
}
