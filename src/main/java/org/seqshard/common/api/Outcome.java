package org.seqshard.common.api;

/**
 * An acknowledged change.
 *
 * @param version the version that made it
 * @param changed false if an earlier commit had already made it
 */
public record Outcome(long version, boolean changed) {
  /** The member of an error by which a node says that no try with this id will make the change. */
  public static final String VOID = "void";
}
