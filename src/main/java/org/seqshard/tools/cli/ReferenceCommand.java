package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.Result;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.tools.reference.Reference;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "reference",
    description = "Answer SQL by brute force from a sheet's files, with no cluster.")
final class ReferenceCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SHEET", description = "The sample sheet.")
  private Path sheet = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "SQL",
      description = "The query, or - to read it from standard input.")
  private String sql = "";

  @Mixin private final QueryOptions options = new QueryOptions();

  @Override
  public Integer call() throws IOException {
    var query =
        new Query(
            QueryOptions.sql(sql),
            options.motifs().stream()
                .map(motif -> new Query.Motif(motif.name(), motif.letters()))
                .toList());
    try (var engine = new Reference(SampleSheet.read(sheet).samples())) {
      Result result = new Sql(Sql.Mode.REFERENCE).run(query, engine, new Cancellation());
      try (var _ = result.rows()) {
        options.format().write(result, Terminal.results());
      }
    }
    return ExitCode.OK;
  }
}
