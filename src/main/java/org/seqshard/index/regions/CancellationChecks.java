package org.seqshard.index.regions;

import org.seqshard.common.Cancellation;

/** Checks for cancellation by the work done, since a check costs more than a pair of regions. */
final class CancellationChecks {
  /** Some 100 microseconds. */
  private static final int STRETCH_REGIONS = 1 << 14;

  private final Cancellation cancellation;
  private int left = STRETCH_REGIONS;

  CancellationChecks(Cancellation cancellation) {
    this.cancellation = cancellation;
  }

  /** Notes that up to so many regions are looked at. */
  void pass(int regions) {
    left -= regions;
    if (left < 0) {
      left = STRETCH_REGIONS;
      cancellation.check();
    }
  }
}
