package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.FileRef;

class ArrivalsTest {
  @TempDir Path folder;

  private static Survey survey(SteppedCluster test) {
    return new Survey(
        test.node(0).name, test.state(), Placement.of(test.state(), _ -> Duration.ZERO));
  }

  @Test
  void areTheFilesThatALoadGaveThisNode() {
    try (var test = new SteppedCluster(folder, 3, 1 << 30)) {
      test.load();
      Survey before = survey(test);
      Set<String> old = test.filesOf(test.node(0));
      test.load();

      var names = Arrivals.gained(before, survey(test)).stream().map(FileRef::getName).toList();

      assertFalse(names.isEmpty());
      assertEquals(Sets.difference(test.filesOf(test.node(0)), old), Set.copyOf(names));
    }
  }
}
