package org.seqshard.tools.client;

import org.seqshard.common.api.BuildStatus;

/** Hears how a load is going, on any thread. */
public interface Progress {
  Progress SILENT = new Progress() {};

  /** More bytes of the input files have been sent; negative if some must be sent again. */
  default void sent(long bytes) {}

  /** These bytes of them were sent by an earlier run. */
  default void skipped(long bytes) {}

  /** One more transfer of a template is under way, or with -1 one fewer. No file is read for it. */
  default void sendingTemplates(int change) {}

  /** One more batch waits for its commit, or with -1 one fewer. */
  default void committing(int change) {}

  /** Heard now and then while a batch waits. The build may be of another sender's. */
  default void building(BuildStatus status) {}

  /** Something that the user should know, though the load goes on. */
  default void remark(String text) {}
}
