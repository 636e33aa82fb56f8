package org.seqshard.formats.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowBatch;

/** The formats of a result. */
public enum OutputFormat {
  TSV("text/tab-separated-values; charset=utf-8"),
  CSV("text/csv; charset=utf-8"),
  JSON("application/json"),
  BED("text/plain; charset=utf-8"),
  ARROW("application/vnd.apache.arrow.stream"),
  TABLE("text/plain; charset=utf-8");

  private final String contentType;

  OutputFormat(String contentType) {
    this.contentType = contentType;
  }

  public static OutputFormat named(String name) {
    for (OutputFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw new SeqshardException(
        ErrorCode.BAD_QUERY,
        "There is no format \"%s\". Choose from %s.".formatted(name, Arrays.toString(values())));
  }

  public String contentType() {
    return contentType;
  }

  /** Refuses columns that this format cannot hold, which a server must know before it says 200. */
  public void check(List<Heading> headings) {
    if (this == BED) {
      var _ = BedColumns.of(headings);
    }
  }

  /** Writes and flushes all rows and returns their number. Closes neither rows nor stream. */
  public long write(Result result, OutputStream out) throws IOException {
    return write(result, start(result.headings(), out), out);
  }

  /** The same, with so many of the first rows also as JSON. See {@link PreviewWriter}. */
  public long writeWithPreview(Result result, long rows, OutputStream out) throws IOException {
    return write(result, new PreviewWriter(this, result.headings(), rows, out), out);
  }

  private static long write(Result result, BatchWriter writer, OutputStream out)
      throws IOException {
    long rows = 0;
    try (writer) {
      for (RowBatch batch = result.rows().next(); batch != null; batch = result.rows().next()) {
        writer.write(batch);
        rows += batch.rows();
      }
      writer.finish(rows);
    }
    out.flush();
    return rows;
  }

  BatchWriter start(List<Heading> headings, OutputStream out) throws IOException {
    return switch (this) {
      case TSV -> new DelimitedWriter(headings, Dialect.TSV, out);
      case CSV -> new DelimitedWriter(headings, Dialect.CSV, out);
      case JSON -> new JsonWriter(headings, out);
      case BED -> new BedWriter(BedColumns.of(headings), out);
      case ARROW -> new ArrowWriter(headings, out);
      case TABLE -> new TableWriter(headings, out);
    };
  }

  /** The name that users type. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
