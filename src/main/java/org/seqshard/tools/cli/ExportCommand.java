package org.seqshard.tools.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.Query;
import org.seqshard.tools.client.Answer;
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
      if (track == null) {
        Call fasta = Call.get("/v1/fasta").with("sample", sample).with("region", region);
        client.send(fasta).copyTo(Terminal.results());
      } else if (region == null) {
        exportTrack(client, sample, track, Terminal.results());
      } else {
        throw new SeqshardException(
            ErrorCode.BAD_INPUT,
            "--track prints a whole track. For part of one, query the table regions.");
      }
    }
    return ExitCode.OK;
  }

  static void exportTrack(Client client, String sample, String track, OutputStream out)
      throws IOException {
    String sql =
        """
        SELECT chrom, chrom_start, chrom_end, name, score AS raw_score, strand FROM regions
        WHERE sample = %s AND track = %s
        """
            .formatted(Query.literal(sample), Query.literal(track));
    var sorted = new SortedBed(SortedBed.RUN_CHARS);
    Answer answer = client.send(Client.queryCall(sql).with("format", "bed"));
    answer.forEachLine(sorted::add);
    if (sorted.isEmpty() && !hasTrack(client, sample, track, answer.version())) {
      throw new SeqshardException(
          ErrorCode.UNKNOWN_NAME, "Sample %s has no track \"%s\".".formatted(sample, track));
    }
    sorted.writeTo(out);
  }

  private record Tracks(List<List<List<String>>> rows) {}

  private static boolean hasTrack(Client client, String sample, String track, long version) {
    Call call =
        Client.queryCall("SELECT tracks FROM samples WHERE sample = " + Query.literal(sample));
    return client
        .send(call.with("format", "json").with("version", version))
        .json(Tracks.class)
        .rows
        .stream()
        .anyMatch(row -> row.getFirst().contains(track));
  }
}
