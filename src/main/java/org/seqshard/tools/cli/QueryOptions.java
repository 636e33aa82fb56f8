package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.formats.sheet.MotifFile;
import org.seqshard.query.sql.Query;
import picocli.CommandLine.Option;

/** What a query takes, whoever answers it. */
final class QueryOptions {
  @Option(
      names = "--format",
      paramLabel = "F",
      description = "${COMPLETION-CANDIDATES} (default: table on a terminal, else tsv).")
  private @Nullable OutputFormat format;

  @Option(
      names = "--motifs",
      paramLabel = "FILE",
      description = "FASTA or a list, to be the table motifs(name, motif).")
  private @Nullable Path motifs;

  OutputFormat format() {
    return format == null ? Terminal.usualFormat() : format;
  }

  List<MotifFile.Entry> motifs() throws IOException {
    return motifs == null ? List.of() : MotifFile.read(motifs);
  }

  static String sql(String argument) throws IOException {
    return argument.equals("-") ? Query.decode(System.in.readAllBytes()) : argument;
  }
}
