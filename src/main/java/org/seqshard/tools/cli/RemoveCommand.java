package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.seqshard.common.api.Change;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Take samples out of the next version; see also purge.")
final class RemoveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SAMPLE", arity = "1..*", description = "Their names.")
  private List<String> samples = List.of();

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      AmendCommand.print(client.commit(new Change(null, false, samples)));
    }
    System.err.println("Earlier versions and the disks hold the data until \"seqshard purge\".");
    return ExitCode.OK;
  }
}
