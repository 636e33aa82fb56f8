package org.seqshard.common.api;

import java.util.List;

/**
 * The newest {@code keep} versions are retained, those that were the newest in the last {@code
 * days} days, and the pinned ones.
 *
 * @param index of the newest catalog state that the node knows
 */
public record Versions(int keep, int days, long index, List<Version> versions) {
  public record Version(long version, String committed, List<String> pins) {}
}
