package org.seqshard.formats.output;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;

/** BED6 and no more, since genome browsers take a seventh column for a position. */
final class BedWriter implements BatchWriter {
  private static final byte TAB = '\t';

  private final BedColumns at;
  private final TextBuffer out;

  BedWriter(BedColumns at, OutputStream stream) {
    this.at = at;
    this.out = new TextBuffer(stream);
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    for (int row = 0; row < batch.rows(); row++) {
      writeRow(batch.columns(), row);
    }
  }

  private void writeRow(List<Column> columns, int row) throws IOException {
    if (at.locus() >= 0 && columns.get(at.locus()).get(row) instanceof Locus locus) {
      writePlace(locus.chrom(), locus.start(), locus.end());
    } else if (value(columns, at.chrom(), row) instanceof String chrom
        && value(columns, at.start(), row) instanceof Long start
        && value(columns, at.end(), row) instanceof Long end) {
      writePlace(chrom, start, end);
    } else {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY, "BED cannot hold a row whose position is NULL. Filter those out.");
    }
    String name =
        at.name().stream().map(i -> CellText.of(columns.get(i).get(row))).collect(joining("|"));
    out.add(name.isBlank() ? "." : Dialect.TSV.escape(name));
    out.add(TAB);
    Object score = value(columns, at.score(), row);
    out.add(score == null ? "0" : CellText.of(score));
    out.add(TAB);
    out.add(Strand.of(CellText.of(value(columns, at.strand(), row))).symbol());
    out.add((byte) '\n');
  }

  private void writePlace(String chrom, long start, long end) throws IOException {
    out.add(Dialect.TSV.escape(chrom) + '\t' + start + '\t' + end + '\t');
  }

  private static @Nullable Object value(List<Column> columns, int column, int row) {
    return column < 0 ? null : columns.get(column).get(row);
  }

  @Override
  public void finish(long rows) throws IOException {
    out.drain();
  }
}
