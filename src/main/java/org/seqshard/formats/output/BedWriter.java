package org.seqshard.formats.output;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;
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
  private static final int HIGHEST_SCORE = 1000;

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
    Locus locus = value(columns, at.locus(), row) instanceof Locus given ? given : null;
    boolean repeatsPlace;
    if (field(columns, at.chrom(), row, locus, Locus::chrom) instanceof String chrom
        && field(columns, at.start(), row, locus, Locus::start) instanceof Long start
        && field(columns, at.end(), row, locus, Locus::end) instanceof Long end) {
      writePlace(chrom, start, end);
      repeatsPlace =
          value(columns, at.ownLocus(), row) instanceof Locus own
              && own.chrom().equals(chrom)
              && own.start() == start
              && own.end() == end;
    } else {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY, "BED cannot hold a row whose position is NULL. Filter those out.");
    }
    String name =
        at.name().stream()
            .filter(i -> i != at.ownLocus() || !repeatsPlace)
            .map(i -> CellText.of(columns.get(i).get(row)))
            .collect(joining("|"));
    out.add(name.isBlank() ? "." : Dialect.TSV.escape(name));
    out.add(TAB);
    out.add(value(columns, at.score(), row) instanceof Number score ? scoreText(score) : "0");
    out.add(TAB);
    out.add(Strand.of(CellText.of(value(columns, at.strand(), row))).symbol());
    out.add((byte) '\n');
  }

  private String scoreText(Number score) {
    return CellText.of(
        at.rawScore() ? score : Math.clamp(Math.round(score.doubleValue()), 0, HIGHEST_SCORE));
  }

  private static @Nullable Object field(
      List<Column> columns,
      int column,
      int row,
      @Nullable Locus locus,
      Function<Locus, Object> ofLocus) {
    return column < 0 && locus != null ? ofLocus.apply(locus) : value(columns, column, row);
  }

  private void writePlace(String chrom, long start, long end) throws IOException {
    if (chrom.isBlank()) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY, "BED cannot hold a row whose chrom is empty. Filter those out.");
    }
    if (start < 0 || end < start) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "BED cannot hold start %d and end %d. A start is at least 0 and at most the end; bound it with greatest()."
              .formatted(start, end));
    }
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
