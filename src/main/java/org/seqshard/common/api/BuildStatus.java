package org.seqshard.common.api;

import org.jspecify.annotations.Nullable;

/**
 * How far the running build has come.
 *
 * @param samples of all the changes in it; none in a purge
 * @param done of this step's tasks
 * @param seconds since the build began
 * @param secondsLeft in this step at its pace so far, once it has one
 */
public record BuildStatus(
    String node,
    int samples,
    String step,
    int done,
    int total,
    long seconds,
    @Nullable Long secondsLeft) {
  public String describe() {
    return "building %s: %s, %d of %d ranges%s"
        .formatted(
            samples == 0 ? "all ranges anew" : samples + " samples",
            step,
            done,
            total,
            secondsLeft == null ? "" : ", about %d s more".formatted(secondsLeft));
  }
}
