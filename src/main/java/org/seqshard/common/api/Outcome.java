package org.seqshard.common.api;

/**
 * An acknowledged change.
 *
 * @param version the version that made it
 * @param changed false if an earlier commit had already made it
 */
public record Outcome(long version, boolean changed) {}
