package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.BuildStatus;
import org.seqshard.wire.Addition;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.BuildReport;
import org.seqshard.wire.Order;
import org.seqshard.wire.TaskResult;

/** How far one try at a build has come, for people who wait and for the log. Thread-safe. */
public final class BuildProgress {
  private final BuildReport.Builder report;
  private final Stopwatch all = Stopwatch.createStarted();
  private final Map<String, Long> millisByStep = new LinkedHashMap<>();
  private final Map<String, LongSummaryStatistics> taskMillis = new LinkedHashMap<>();
  private long stepBeganMillis;
  private long longestPullMillis;
  private int failures;
  private String lastFailure = "";

  BuildProgress(String node, BinTask task) {
    long samples =
        task.getAdditionsList().stream().mapToInt(Addition::getSample).distinct().count();
    this.report = BuildReport.newBuilder().setNode(node).setSamples((int) samples).setStep("start");
  }

  synchronized void reach(String step, int done, int total) {
    if (!step.equals(report.getStep())) {
      endStep();
    }
    report.setStep(step).setDone(done).setTotal(total);
  }

  private void endStep() {
    long now = all.elapsed().toMillis();
    millisByStep.merge(report.getStep(), now - stepBeganMillis, Long::sum);
    stepBeganMillis = now;
  }

  synchronized void note(Order order, TaskResult result, Duration took) {
    if (order.hasMake()) {
      taskMillis
          .computeIfAbsent(report.getStep(), _ -> new LongSummaryStatistics())
          .accept(took.toMillis());
    }
    longestPullMillis = Math.max(longestPullMillis, result.getPullMillis());
  }

  synchronized void note(SeqshardException failure) {
    failures++;
    lastFailure = " The last: " + failure.getMessage();
  }

  synchronized BuildReport report() {
    long now = all.elapsed().toMillis();
    return report.setMillis(now).setStepMillis(now - stepBeganMillis).build();
  }

  public static BuildStatus status(BuildReport report) {
    int done = report.getDone();
    // Tasks run side by side, so the first few that end say nothing of the pace.
    Long left =
        done == 0 || done < report.getTotal() / 3
            ? null
            : Math.ceilDiv(report.getStepMillis() * (report.getTotal() - done) / done, 1000);
    return new BuildStatus(
        report.getNode(),
        report.getSamples(),
        report.getStep(),
        done,
        report.getTotal(),
        report.getMillis() / 1000,
        left);
  }

  synchronized String summary() {
    endStep();
    return "%d samples took, in ms: %s. Tasks: %s. The longest pull took %d. %d orders failed.%s"
        .formatted(
            report.getSamples(),
            millisByStep,
            Maps.transformValues(taskMillis, BuildProgress::describe),
            longestPullMillis,
            failures,
            lastFailure);
  }

  private static String describe(LongSummaryStatistics tasks) {
    return "%d of %.0f, the longest %d"
        .formatted(tasks.getCount(), tasks.getAverage(), tasks.getMax());
  }
}
