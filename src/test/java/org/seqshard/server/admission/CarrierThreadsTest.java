package org.seqshard.server.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ChildJvm;
import org.seqshard.ingest.transfer.Workers;

class CarrierThreadsTest {
  private static final int CARRIERS = 3;

  /** Has a thread of low priority occupy every carrier, and prints the carriers' priorities. */
  static final class Fresh {
    private Fresh() {}

    public static void main(String[] arguments) {
      CarrierThreads.startAll();
      var running = new AtomicInteger();
      Runnable occupy =
          () -> {
            running.incrementAndGet();
            while (running.get() < CARRIERS) {
              Thread.onSpinWait();
            }
          };
      try (var merges = new Workers("merge", 1)) {
        merges
            .run(
                () ->
                    Stream.generate(() -> Thread.startVirtualThread(occupy))
                        .limit(CARRIERS)
                        .toList())
            .forEach(Uninterruptibles::joinUninterruptibly);
      }
      System.out.println(
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().startsWith("ForkJoinPool-1-worker"))
              .map(Thread::getPriority)
              .toList());
    }
  }

  @Test
  void noCarrierTakesTheLowPriorityOfAMerge() throws IOException {
    Process fresh =
        ChildJvm.start("-Djdk.virtualThreadScheduler.parallelism=" + CARRIERS, Fresh.class);

    assertEquals("[5, 5, 5]", fresh.inputReader(UTF_8).readLine());
  }
}
