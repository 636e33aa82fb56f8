package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.seqshard.common.api.Outcome;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "amend",
    description = "Give stored samples tracks, tags or attributes, as one new version.")
final class AmendCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SHEET", description = "A sample sheet without the fasta column.")
  private Path sheet = Path.of("");

  @Option(names = "--replace", description = "Replace stored tracks that have the same names.")
  private boolean replace;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    List<Amendment> amendments = SampleSheet.readAmendments(sheet);
    long bytes = amendments.stream().mapToLong(a -> Loader.bytes(a.tracks())).sum();
    Outcome outcome;
    try (Client client = connection.open();
        var progress = new ProgressDisplay("Loading", bytes)) {
      outcome = Loader.amend(client, amendments, replace, progress);
    }
    print(outcome);
    return ExitCode.OK;
  }

  static void print(Outcome outcome) {
    if (!outcome.changed()) {
      System.err.println("It was so already, and nothing was changed.");
    }
    System.out.println("version " + outcome.version());
  }
}
