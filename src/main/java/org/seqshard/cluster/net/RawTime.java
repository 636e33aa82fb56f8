package org.seqshard.cluster.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The machine's own count of time. {@link System#nanoTime} is slewed with the date, by up to 8.3%
 * under chrony, so two nodes' could differ by 18%, where leases allow 1%.
 */
final class RawTime {
  /** The same number on Linux and macOS. */
  private static final int CLOCK_MONOTONIC_RAW = 4;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private RawTime() {}

  /** Only differences between two readings have a meaning. */
  static long nanos() {
    long[] secondsAndNanos = new long[2];
    int failed;
    try {
      failed =
          (int)
              CLOCK_GETTIME.invokeExact(
                  CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(secondsAndNanos));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call clock_gettime.", e);
    }
    if (failed != 0) {
      throw new IllegalStateException("This system has no raw monotonic clock.");
    }
    return secondsAndNanos[0] * 1_000_000_000L + secondsAndNanos[1];
  }
}
