package org.seqshard.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.Result;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.tools.reference.Reference;

/** The reference's answers about some samples, as a node would send them. */
public final class ReferenceText implements AutoCloseable {
  private final Reference reference;
  private final Sql sql = new Sql(Sql.Mode.REFERENCE);

  public ReferenceText(List<SampleInput> samples) {
    reference = new Reference(samples);
  }

  public String tsv(String query) {
    Result result = sql.run(Query.of(query), reference, new Cancellation());
    try (var _ = result.rows()) {
      var out = new ByteArrayOutputStream();
      OutputFormat.TSV.write(result, out);
      return out.toString(UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    reference.close();
  }
}
