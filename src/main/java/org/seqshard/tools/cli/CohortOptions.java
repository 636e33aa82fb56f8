package org.seqshard.tools.cli;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import picocli.CommandLine.Option;

/** The options that decide what a synthetic cohort's samples are. */
final class CohortOptions {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,12}(?:\\.\\d+)?)([kmg]?)b?");

  @Option(
      names = "--size",
      paramLabel = "BASES",
      description = "Of one genome, such as 200k, 50M or 3G (${DEFAULT-VALUE}).")
  private String size = "5M";

  @Option(names = "--seed", paramLabel = "N", description = "Of the cohort (${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(names = "--chromosomes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int chromosomes = CohortSpec.USUAL_CHROMOSOMES;

  @Option(names = "--fragmented", description = "Draft assemblies: many contigs, either strand.")
  private boolean fragmented;

  @Option(names = "--unrelated", description = "Genomes that share no text.")
  private boolean unrelated;

  Cohort cohort() {
    Matcher parts = SIZE.matcher(size.toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "--size must be a number of bases, such as 200k, 50M or 3G.");
    }
    int zeros = 3 * " kmg".indexOf(parts.group(2));
    long bases = (long) new BigDecimal(parts.group(1)).movePointRight(zeros).doubleValue();
    return new Cohort(new CohortSpec(seed, bases, chromosomes, fragmented, unrelated));
  }
}
