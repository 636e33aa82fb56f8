package org.seqshard.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Patience;

class DiskWatchTest {
  @Test
  void diskCountsAsHungOnlyWhileAProbeIsLongOverdue() {
    var answers = new Semaphore(0);
    var watch =
        new DiskWatch(
            () -> {
              answers.acquireUninterruptibly();
              return true;
            },
            30);

    int ticks = 0;
    while (watch.tick(false)) {
      ticks++;
    }
    assertEquals(31, ticks);

    answers.release();
    assertTrue(Patience.await(Duration.ofMinutes(1), () -> watch.tick(false)));
  }

  @Test
  void diskThatOnlyGivesErrorsCountsAsDead() throws IOException {
    // No write to a folder succeeds, even as root. This one outlasts the last probe.
    var watch = DiskWatch.of(Path.of("src"), 30);

    assertTrue(Patience.await(Duration.ofSeconds(20), () -> !watch.tick(false)));
  }

  /** Its file system has no room, and a write at its start gives an I/O error. */
  @Test
  void diskThatIsFullAndFailsCountsAsDead() {
    Path failing = Path.of("/proc/self/mem");
    assumeTrue(Files.exists(failing));

    assertFalse(DiskWatch.works(failing));
  }

  /** As past a quota, where the file system as a whole has room. */
  @Test
  void diskThatOnlyRefusesForLackOfRoomIsAlive() {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.exists(full));

    assertTrue(DiskWatch.works(full));
  }

  @Test
  void silenceThatOtherNodesShareIsNotCounted() {
    var watch = new DiskWatch(() -> false, 30);
    for (int tick = 0; tick < 100; tick++) {
      assertTrue(watch.tick(true));
    }

    assertEquals(30, Stream.generate(() -> watch.tick(false)).takeWhile(ok -> ok).count());
  }
}
