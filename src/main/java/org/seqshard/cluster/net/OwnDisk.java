package org.seqshard.cluster.net;

/** What a node tells others of its disk. Thread-safe. */
public final class OwnDisk {
  private volatile int silentSeconds;
  private volatile boolean stalled;
  private volatile boolean silenceShared;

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
  }
}
