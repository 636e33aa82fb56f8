package org.seqshard.common.api;

import java.util.List;

/**
 * The newest {@code keep} versions are retained, those that were the newest in the last {@code
 * days} days, and the pinned ones.
 *
 * @param index of the catalog state that queries read
 * @param newestIndex of the newest state that the node knows, which may have changes that no query
 *     shows yet. It is for changes that do not depend on what their sender has read.
 */
public record Versions(int keep, int days, long index, long newestIndex, List<Version> versions) {
  public record Version(long version, String committed, List<String> pins) {}

  /** Releases before 0.3.0 report no newest index. */
  public boolean fromEarlierRelease() {
    return newestIndex == 0;
  }
}
