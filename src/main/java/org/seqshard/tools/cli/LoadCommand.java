package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Outcome;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.tools.cli.local.ClusterFolder;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.DryRun;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.client.Progress;
import org.seqshard.tools.client.SentSamples;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = "Load the samples of a sheet, all or none, as one new version.")
final class LoadCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SHEET",
      description = "TSV or CSV with the columns sample, fasta, tags and track:NAME.")
  private Path sheet = Path.of("");

  @Option(
      names = "--dry-run",
      description = "Check the sheet and all its files, without a cluster.")
  private boolean dryRun;

  @Option(names = "--replace", description = "Replace stored samples that have the same names.")
  private boolean replace;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    List<SampleInput> samples = SampleSheet.read(sheet).samples();
    if (dryRun) {
      check(samples);
    } else {
      try (Client client = connection.open()) {
        load(client, samples, replace);
      }
    }
    return ExitCode.OK;
  }

  static void load(Client client, List<SampleInput> samples, boolean replace) {
    Outcome outcome;
    try (var progress = new ProgressDisplay("Loading", Loader.bytes(samples));
        var loader = loader(client, samples.size(), progress)) {
      outcome = loader.batch(samples).commit(replace);
    } catch (SeqshardException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN
          || e.code() == ErrorCode.INTERNAL
          || e.getMessage().contains("Nothing was")) {
        throw e;
      }
      throw new SeqshardException(e.code(), e.getMessage() + " Nothing was loaded.", e);
    }
    if (!outcome.changed()) {
      System.err.println("These samples were loaded before, so nothing was added.");
    }
    System.out.println("version " + outcome.version());
  }

  static Loader loader(Client client, int genomes, Progress progress) {
    return new Loader(
        client, genomes, progress, SentSamples.in(ClusterFolder.home().resolve("sent"), progress));
  }

  private static void check(List<SampleInput> samples) {
    List<String> problems;
    try (var progress = new ProgressDisplay("Checking", Loader.bytes(samples))) {
      problems = DryRun.problems(samples, progress);
    }
    if (!problems.isEmpty()) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, String.join("\n", problems));
    }
    System.out.println("No problems. Samples checked: " + samples.size());
  }
}
