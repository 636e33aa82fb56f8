package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Versions;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description = "Take removed samples off every disk. Ends all earlier versions.")
final class PurgeCommand implements Callable<Integer> {
  @Option(names = "--verify", description = "Change nothing; check that nothing is left to purge.")
  private boolean verify;

  @Option(names = "--end-pins", description = "Go ahead although versions are pinned.")
  private boolean endPins;

  @Option(
      names = "--wait",
      paramLabel = "S",
      description = "How long to wait for old files to be deleted (${DEFAULT-VALUE}).")
  private int waitSeconds = 120;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    PurgeReport report;
    try (Client client = connection.open()) {
      report =
          verify
              ? client.settle(Call.get("/v1/purge").with("wait", waitSeconds), PurgeReport.class)
              : purge(client);
    }
    if (!report.endedVersions().isEmpty()) {
      System.out.println("Ended versions " + report.endedVersions() + ".");
    }
    if (!report.problems().isEmpty()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          String.join("\n", report.problems()) + "\nRun \"seqshard purge\" to finish the job.");
    }
    System.out.println(
        verify
            ? "No node has any sequence or region of a removed sample."
            : "No node has any sequence or region of a sample that was removed before this purge"
                + " began.");
    System.out.println("version " + report.version());
    return ExitCode.OK;
  }

  private PurgeReport purge(Client client) {
    Versions seen = client.settle(Call.get("/v1/versions"), Versions.class);
    Call call =
        Call.post("/v1/purge")
            .with("end_pins", endPins)
            .with("spare_after", seen.versions().getLast().version())
            .with("wait", waitSeconds);
    return client.administer(call, PurgeReport.class);
  }
}
