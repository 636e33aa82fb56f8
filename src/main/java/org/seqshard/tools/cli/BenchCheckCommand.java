package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.seqshard.tools.bench.Counts;
import org.seqshard.tools.bench.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Compare saved counts with the samples' text.")
final class BenchCheckCommand implements Callable<Integer> {
  private static final int WRONG_ANSWERS_SHOWN = 5;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Written by bench --counts.")
  private List<Path> files = List.of();

  @Mixin private final CohortOptions cohortOptions = new CohortOptions();

  @Override
  public Integer call() throws IOException {
    return print(Counts.read(files).compare(cohortOptions.cohort()))
        ? ExitCode.OK
        : ExitCode.FAILED;
  }

  /** Returns whether all was right. */
  static boolean print(Verdict verdict) {
    System.err.printf(
        "Checked %d counts of the drawn samples %s, %d of them above zero, %d wrong.%n",
        verdict.counts(), verdict.samples(), verdict.nonZero(), verdict.wrong().size());
    verdict.wrong().stream().limit(WRONG_ANSWERS_SHOWN).forEach(System.err::println);
    return verdict.wrong().isEmpty();
  }
}
