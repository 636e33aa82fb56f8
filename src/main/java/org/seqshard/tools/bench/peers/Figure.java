package org.seqshard.tools.bench.peers;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row of the comparison. The baseline is null where no tool does the job. */
public record Figure(Work work, int samples, double ours, @Nullable Double baseline) {
  public static final List<String> COLUMNS =
      List.of("work", "unit", "samples", "seqshard", "baseline", "times_better", "target");

  /** What is measured, with the target that the project set for it. */
  public enum Work {
    MOTIF_BATCH("single-copy motifs in a batch", "CPU us a motif", 36, false),
    ONE_CENSUS("one census", "wait, ms", 3, false),
    REPEATS_COUNTED("repeat hits counted", "CPU ns a hit", 5, false),
    REPEATS_LISTED("repeat hits listed", "CPU ns a row", 100, false),
    REGION_JOIN("region join", "M intervals a CPU s", 35, true),
    LOAD("loading a batch, two copies", "Mb a CPU s", 64, true),
    TRAFFIC("mixed traffic", "answers a CPU s", 500, true),
    RELATED_SIZE("size of one copy", "bytes a base", 0.045, false),
    UNRELATED_SIZE("size of one copy, unrelated", "bytes a base", 3.5, false);

    private final String title;
    private final String unit;
    private final double target;
    private final boolean moreIsBetter;

    Work(String title, String unit, double target, boolean moreIsBetter) {
      this.title = title;
      this.unit = unit;
      this.target = target;
      this.moreIsBetter = moreIsBetter;
    }
  }

  public List<Object> cells() {
    return List.of(
        work.title,
        work.unit,
        samples,
        rounded(ours),
        baseline == null ? "" : rounded(baseline),
        baseline == null ? "" : rounded(work.moreIsBetter ? ours / baseline : baseline / ours),
        rounded(work.target));
  }

  private static String rounded(double value) {
    return Double.isFinite(value)
        ? new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString()
        : "too fast to time";
  }
}
