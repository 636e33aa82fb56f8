package org.seqshard.formats.output;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;

/**
 * Writes a file, and between its pieces its first rows once more as JSON, so that a client can show
 * what it saves without knowing the format. Each piece follows its length, as a big-endian int that
 * is negative for the JSON.
 */
final class PreviewWriter implements BatchWriter {
  private final BatchWriter file;
  private final JsonWriter preview;
  private final long mostRows;
  private long previewed;

  PreviewWriter(OutputFormat format, List<Heading> headings, long mostRows, OutputStream out)
      throws IOException {
    this.mostRows = mostRows;
    preview = new JsonWriter(headings, framed(out, -1));
    file = format.start(headings, framed(out, 1));
  }

  private static OutputStream framed(OutputStream out, int sign) {
    return new OutputStream() {
      @Override
      public void write(int b) throws IOException {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        out.write(Ints.toByteArray(sign * length));
        out.write(bytes, from, length);
      }
    };
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    file.write(batch);
    int rows = (int) Math.min(batch.rows(), mostRows - previewed);
    preview.write(new RowBatch(rows, batch.columns()));
    previewed += rows;
  }

  @Override
  public void finish(long rows) throws IOException {
    file.finish(rows);
    preview.finish(previewed);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
