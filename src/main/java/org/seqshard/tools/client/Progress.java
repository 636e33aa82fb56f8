package org.seqshard.tools.client;

/** Hears how a load is going, on any thread. */
public interface Progress {
  Progress SILENT = new Progress() {};

  /** More bytes of the input files have been sent; negative if some must be sent again. */
  default void sent(long bytes) {}

  /** These bytes of them were sent by an earlier run. */
  default void skipped(long bytes) {}

  default void committing() {}

  /** Something that the user should know, though the load goes on. */
  default void remark(String text) {}
}
