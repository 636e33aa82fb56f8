package org.seqshard.tools.cli;

import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.formats.output.OutputFormat;

/** Standard output, for a person or for a pipe. */
final class Terminal {
  private Terminal() {}

  @SuppressWarnings("SystemConsoleNull") // JDK 25 gives null again where there is no terminal.
  static boolean present() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  static OutputFormat usualFormat() {
    return present() ? OutputFormat.TABLE : OutputFormat.TSV;
  }

  /** Keeps a name from a file or from another user from steering the terminal. */
  static String printable(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\n\t]]", "?");
  }

  /** Standard output as a stream that throws when it fails, which System.out does not. */
  static OutputStream results() {
    return new FileOutputStream(FileDescriptor.out);
  }

  /** Standard output for System.out, which swallows the failure that this keeps. */
  static final class Watched extends ProxyOutputStream {
    private volatile @Nullable IOException failure;

    Watched() {
      super(results());
    }

    @Override
    protected void handleIOException(IOException e) throws IOException {
      failure = e;
      throw e;
    }

    Optional<IOException> failure() {
      return Optional.ofNullable(failure);
    }
  }

  /** Prints rows in the same way as a query's. */
  static void table(List<String> names, List<? extends List<?>> rows) throws IOException {
    List<Heading> headings =
        names.stream().map(name -> new Heading(name, ColumnType.TEXT)).toList();
    List<Column> columns =
        IntStream.range(0, names.size())
            .<Column>mapToObj(
                i -> new Column.Boxed(rows.stream().map(row -> row.get(i).toString()).toArray()))
            .toList();
    var batch = new RowBatch(rows.size(), columns);
    usualFormat().write(new Result(headings, RowSource.of(List.of(batch))), results());
  }
}
