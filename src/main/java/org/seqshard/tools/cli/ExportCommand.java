package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.Query;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Print a sample's FASTA as it was loaded, or one of its tracks as BED.")
final class ExportCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SAMPLE", description = "The sample's name.")
  private String sample = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "CHROM[:START-END]",
      description = "Print only this part of the FASTA, counted from 1.")
  private @Nullable String region;

  @Option(
      names = "--track",
      paramLabel = "T",
      description = "The track to print instead of the FASTA.")
  private @Nullable String track;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      client.send(request()).copyTo(Terminal.results());
    }
    return ExitCode.OK;
  }

  private Call request() {
    if (track == null) {
      return Call.get("/v1/fasta").with("sample", sample).with("region", region);
    }
    if (region != null) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "--track prints a whole track. For part of one, query the table regions.");
    }
    String sql =
        """
        SELECT chrom, chrom_start, chrom_end, name, score AS raw_score, strand FROM regions
        WHERE sample = %s AND track = %s ORDER BY chrom, chrom_start, chrom_end, name, strand
        """
            .formatted(Query.literal(sample), Query.literal(track));
    return Client.queryCall(sql).with("format", "bed");
  }
}
