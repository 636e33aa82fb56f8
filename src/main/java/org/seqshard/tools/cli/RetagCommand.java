package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.seqshard.common.api.Change;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "retag", description = "Give a sample other tags, as one new version.")
final class RetagCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SAMPLE", description = "Its name.")
  private String sample = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "TAG",
      split = ",",
      hideParamSyntax = true,
      description = "All its new tags, with commas or spaces; '' for none.")
  private List<String> tags = List.of();

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    List<String> wanted =
        tags.stream().map(SampleSheet::trimmed).filter(tag -> !tag.isEmpty()).toList();
    var edit = new Change.Sample(sample, null, wanted, null, null);
    try (Client client = connection.open()) {
      AmendCommand.print(client.commit(new Change(List.of(edit), false, null)));
    }
    return ExitCode.OK;
  }
}
