package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.upkeep.ClusterCheck.Report;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "check", description = "Read every copy of every file, and report any damage.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      Report report = client.send(Call.post("/v1/check")).json(Report.class);
      System.out.printf(
          "version %d: %,d ranges, %,d copies of files, %,d bytes%n",
          report.version(), report.ranges(), report.files(), report.bytes());
      System.out.printf("Files that await clean-up or a commit: %,d%n", report.leftoverFiles());
      report.silentNodes().forEach(node -> System.out.println("No answer from " + node + "."));
      report.problems().forEach(System.out::println);
      if (report.problems().isEmpty()) {
        System.out.println("No problems found.");
      }
      return report.problems().isEmpty() ? ExitCode.OK : ExitCode.FAILED;
    }
  }
}
