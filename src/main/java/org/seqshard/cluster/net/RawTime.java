package org.seqshard.cluster.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntToLongFunction;

/**
 * The machine's own count of time. {@link System#nanoTime} is slewed with the date, by up to 8.3%
 * under chrony, so two nodes' could differ by 18%, where leases allow 1%. Time in which the machine
 * slept counts, or a lease would outlast the sleep. Thread-safe.
 */
final class RawTime {
  /** The same number on Linux and macOS. */
  private static final int CLOCK_MONOTONIC_RAW = 4;

  /** Linux's numbers. Its raw clock stops in a sleep, and that of macOS does not. */
  static final int CLOCK_MONOTONIC = 1;

  static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  static final RawTime OF_MACHINE =
      new RawTime(RawTime::read, System.getProperty("os.name").equals("Linux"));

  private final IntToLongFunction clocks;
  private final boolean stopsInSleep;
  private final LongAccumulator asleepNanos = new LongAccumulator(Math::max, Long.MIN_VALUE);

  RawTime(IntToLongFunction clocks, boolean stopsInSleep) {
    this.clocks = clocks;
    this.stopsInSleep = stopsInSleep;
  }

  /** Only differences between two readings have a meaning. */
  long nanos() {
    if (!stopsInSleep) {
      return clocks.applyAsLong(CLOCK_MONOTONIC_RAW);
    }
    // Both are slewed alike, and differ by the time asleep. In this order, a pause between the
    // two readings gives too little, which the maximum ignores.
    long withSleep = clocks.applyAsLong(CLOCK_BOOTTIME);
    asleepNanos.accumulate(withSleep - clocks.applyAsLong(CLOCK_MONOTONIC));
    return asleepNanos.get() + clocks.applyAsLong(CLOCK_MONOTONIC_RAW);
  }

  private static long read(int clock) {
    long[] secondsAndNanos = new long[2];
    int failed;
    try {
      failed = (int) CLOCK_GETTIME.invokeExact(clock, MemorySegment.ofArray(secondsAndNanos));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call clock_gettime.", e);
    }
    if (failed != 0) {
      throw new IllegalStateException("This system has no clock " + clock + ".");
    }
    return secondsAndNanos[0] * 1_000_000_000L + secondsAndNanos[1];
  }
}
