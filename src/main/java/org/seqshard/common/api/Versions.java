package org.seqshard.common.api;

import java.util.List;

/**
 * The newest {@code keep} versions are retained, and the pinned ones besides.
 *
 * @param index of the newest catalog state that the node knows
 */
public record Versions(int keep, long index, List<Version> versions) {
  public record Version(long version, String committed, List<String> pins) {}
}
