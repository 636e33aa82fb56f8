package org.seqshard.tools.cli;

import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.seqshard.tools.client.Progress;

/** A bar on a terminal, and a plain line now and then in a log. */
final class ProgressDisplay implements Progress, AutoCloseable {
  private static final int WIDTH = 80;
  private static final long MEGABYTE = 1_000_000;

  private final ProgressBar bar;

  ProgressDisplay(String task, long bytes) {
    var builder =
        new ProgressBarBuilder()
            .setTaskName(task)
            .setInitialMax(Math.max(1, bytes))
            .setStyle(ProgressBarStyle.ASCII)
            .continuousUpdate();
    if (bytes < 10 * MEGABYTE) {
      builder.setUnit(" kB", 1000);
    } else {
      builder.setUnit(" MB", MEGABYTE);
    }
    if (Terminal.present()) {
      builder
          .setUpdateIntervalMillis(200)
          .setConsumer(new ConsoleProgressBarConsumer(System.err, WIDTH));
    } else {
      builder
          .setUpdateIntervalMillis(10_000)
          .setConsumer(new DelegatingProgressBarConsumer(System.err::println, WIDTH));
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
  public void committing() {
    bar.setExtraMessage("indexing");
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
