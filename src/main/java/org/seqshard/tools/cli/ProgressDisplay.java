package org.seqshard.tools.cli;

import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.seqshard.common.api.BuildStatus;
import org.seqshard.tools.client.Progress;

/** A bar on a terminal, and a plain line now and then in a log. */
final class ProgressDisplay implements Progress, AutoCloseable {
  private static final int WIDTH = 80;
  private static final int LOG_WIDTH = 120;
  private static final long MEGABYTE = 1_000_000;

  private final ProgressBar bar;
  private int templates;
  private int commits;

  ProgressDisplay(String task, long bytes) {
    var timeLeft = new TimeLeft();
    var builder =
        new ProgressBarBuilder()
            .setTaskName(task)
            .setInitialMax(Math.max(1, bytes))
            .setStyle(ProgressBarStyle.ASCII)
            .setEtaFunction(
                state -> timeLeft.estimate(System.nanoTime(), state.getCurrent(), state.getMax()))
            .continuousUpdate();
    if (bytes < 10 * MEGABYTE) {
      builder.setUnit(" kB", 1000);
    } else if (bytes < 100_000 * MEGABYTE) {
      builder.setUnit(" MB", MEGABYTE);
    } else {
      builder.setUnit(" GB", 1000 * MEGABYTE);
    }
    if (Terminal.present()) {
      builder
          .setUpdateIntervalMillis(200)
          .setConsumer(new ConsoleProgressBarConsumer(System.err, WIDTH));
    } else {
      builder
          .setUpdateIntervalMillis(10_000)
          .setConsumer(new DelegatingProgressBarConsumer(System.err::println, LOG_WIDTH));
    }
    bar = builder.build();
  }

  @Override
  public void sent(long bytes) {
    bar.stepBy(bytes);
  }

  @Override
  public void skipped(long bytes) {
    bar.maxHint(Math.max(1, bar.getMax() - bytes));
  }

  @Override
  public synchronized void sendingTemplates(int change) {
    templates += change;
    describe();
  }

  @Override
  public synchronized void committing(int change) {
    commits += change;
    describe();
  }

  private void describe() {
    bar.setExtraMessage(templates > 0 ? "moving the template" : commits > 0 ? "indexing" : "");
  }

  @Override
  public void building(BuildStatus status) {
    remark("The cluster is " + status.describe() + ".");
  }

  @Override
  public void remark(String text) {
    System.err.println((Terminal.present() ? "\r\033[K" : "") + Terminal.printable(text));
  }

  @Override
  public void close() {
    bar.setExtraMessage("").close();
  }
}
