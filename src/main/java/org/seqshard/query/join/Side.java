package org.seqshard.query.join;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.seqshard.wire.Field;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/**
 * Rows to fetch from the shards.
 *
 * @param extras the fields wanted besides those of {@link #LOCUS}
 */
record Side(ByteString samples, Source source, List<Field> extras) {
  static final List<Field> LOCUS =
      List.of(Field.SAMPLE, Field.CHROM, Field.CHROM_START, Field.CHROM_END, Field.STRAND);

  /** One side of a join, with the fields that the scan's outputs take from it. */
  static Side of(Scan scan, boolean right) {
    return new Side(
        scan.getSamples(),
        right ? scan.getJoin().getRight() : scan.getLeft(),
        scan.getOutputsList().stream()
            .filter(output -> output.getRight() == right)
            .map(Output::getField)
            .filter(field -> !LOCUS.contains(field) && field != Field.LENGTH)
            .distinct()
            .toList());
  }

  Scan listing() {
    var scan = Scan.newBuilder().setSamples(samples).setLeft(source);
    Stream.concat(LOCUS.stream(), extras.stream())
        .forEach(field -> scan.addOutputsBuilder().setField(field));
    return scan.build();
  }
}
