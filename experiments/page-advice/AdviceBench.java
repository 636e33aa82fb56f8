import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * What MADV_RANDOM does to skewed reads of files that outgrow the page cache, on Linux. It takes
 * all but 2 GiB of the machine's free memory, so run it on one that does nothing else.
 *
 * <p>Of the reads, 90% go evenly to a file of 1 GiB, as to the promoters' sections. Another 9% go
 * to one page in sixteen of a file of 6 GiB, and 1% anywhere in it, as to bin ranges.
 *
 * <pre>
 * java --enable-native-access=ALL-UNNAMED -Xmx128m -XX:MaxDirectMemorySize=1t \
 *     experiments/page-advice/AdviceBench.java EMPTY_FOLDER
 * </pre>
 */
public class AdviceBench {
  static final int PAGE = 4096;
  static final int THREADS = 16;
  static final long CACHE_BYTES = 2L << 30;
  static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("posix_madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  /** With {@code echoes}, one read in so many is repeated through a mapping without advice. */
  record Mode(String name, boolean hotRandom, boolean restRandom, int echoes) {}

  final LongAdder reads = new LongAdder();
  volatile boolean running;

  void main(String[] args) throws Throwable {
    Path hot = write(Path.of(args[0], "hot"), 1024);
    Path rest = write(Path.of(args[0], "rest"), 6 * 1024);
    long spare = figure("/proc/meminfo", "MemAvailable:") * 1024 - CACHE_BYTES;
    LongStream.range(0, spare >> 26).parallel().forEach(_ -> Arena.global().allocate(1 << 26));
    for (Mode mode :
        List.of(
            new Mode("random advice for both", true, true, 0),
            new Mode("for the large file only", false, true, 0),
            new Mode("the same, with echoes", false, true, 16),
            new Mode("no advice", false, false, 0))) {
      for (Path file : List.of(hot, rest)) {
        run("dd", "if=" + file, "iflag=nocache", "count=0");
      }
      measure(mode, hot, rest);
    }
    Files.delete(hot);
    Files.delete(rest);
  }

  void measure(Mode mode, Path hotFile, Path restFile) throws Throwable {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment hot = map(hotFile, mode.hotRandom, arena);
      MemorySegment rest = map(restFile, mode.restRandom, arena);
      MemorySegment echo = map(restFile, false, arena);
      running = true;
      List<Thread> threads = new ArrayList<>();
      for (int i = 0; i < THREADS; i++) {
        threads.add(Thread.ofPlatform().start(() -> read(hot, rest, echo, mode.echoes)));
      }
      for (int period = 0; period < 5; period++) {
        long faults = figure("/proc/vmstat", "pgmajfault");
        long kb = figure("/proc/vmstat", "pgpgin");
        reads.reset();
        Thread.sleep(5000);
        double thousands = Math.max(1, reads.sum()) / 1e3;
        System.out.printf(
            "%s, %d s: %.0fk reads; for 1,000, %.1f faults and %.0f kB%n",
            mode.name,
            5 * (period + 1),
            thousands,
            (figure("/proc/vmstat", "pgmajfault") - faults) / thousands,
            (figure("/proc/vmstat", "pgpgin") - kb) / thousands);
      }
      running = false;
      for (Thread thread : threads) {
        thread.join();
      }
    }
  }

  void read(MemorySegment hot, MemorySegment rest, MemorySegment echo, int echoes) {
    var random = new SplittableRandom();
    while (running) {
      int kind = random.nextInt(100);
      MemorySegment file = kind < 90 ? hot : rest;
      long at = random.nextLong(file.byteSize()) & (kind < 90 || kind == 99 ? -1 : -16 * PAGE);
      int value = file.get(JAVA_BYTE, at);
      if (kind >= 90 && echoes > 0 && random.nextInt(echoes) == 0) {
        value += echo.get(JAVA_BYTE, at);
      }
      reads.add(1 + value);
    }
  }

  static MemorySegment map(Path file, boolean random, Arena arena) throws Throwable {
    try (var channel = FileChannel.open(file)) {
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      int _ = (int) MADVISE.invokeExact(mapping, mapping.byteSize(), random ? 1 : 0);
      return mapping;
    }
  }

  /** Of zeros, so that a byte that is read can be added to a count. */
  static Path write(Path file, int mib) throws Exception {
    run("dd", "if=/dev/zero", "of=" + file, "bs=1M", "count=" + mib, "conv=fsync");
    return file;
  }

  static void run(String... command) throws Exception {
    if (new ProcessBuilder(command).start().waitFor() != 0) {
      throw new IllegalStateException(List.of(command) + " failed");
    }
  }

  static long figure(String file, String name) throws Exception {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> Long.parseLong(line.split(" +")[1]))
        .findFirst()
        .orElseThrow();
  }
}
