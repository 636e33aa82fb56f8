package org.seqshard.cluster.net;

import java.time.Duration;
import java.util.OptionalLong;

/** What a node tells others of its disk. Thread-safe. */
public final class OwnDisk {
  private volatile int silentSeconds;
  private volatile boolean stalled;
  private volatile boolean silenceShared;
  private volatile OptionalLong comparisonDueNanos = OptionalLong.empty();

  /** How long a probe of the disk has been unanswered. */
  public int silentSeconds() {
    return silentSeconds;
  }

  public void setSilentSeconds(int seconds) {
    silentSeconds = seconds;
  }

  /** Whether changes should go round this node, and it should not lead the catalog. */
  public boolean isStalled() {
    return stalled;
  }

  public void setStalled(boolean stalled) {
    this.stalled = stalled;
  }

  /** Whether other nodes' disks are silent too, so that ending this node would not help. */
  public boolean isSilenceShared() {
    return silenceShared;
  }

  public void setSilenceShared(boolean shared) {
    silenceShared = shared;
    comparisonDueNanos = OptionalLong.empty();
  }

  /** Until {@link #setSilenceShared}. */
  public void beginComparison(Duration longest) {
    comparisonDueNanos = OptionalLong.of(System.nanoTime() + longest.toNanos());
  }

  /** A read that hangs can hold up some of the JVM's threads and not others. */
  public boolean isComparisonStuck() {
    OptionalLong due = comparisonDueNanos;
    return due.isPresent() && System.nanoTime() - due.getAsLong() > 0;
  }
}
