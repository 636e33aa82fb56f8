package org.seqshard.common.api;

/** Whether any node is at work on the call that had some id in this header. */
public record CallState(boolean open) {
  public static final String ID_HEADER = "Seqshard-Call";
}
