package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.FileRef;

class ArrivalsTest {
  @TempDir Path folder;

  @Test
  void areTheFilesThatALoadGaveThisNode() {
    try (var test = new SteppedCluster(folder, 3, 1 << 30)) {
      test.load();
      CatalogState before = test.state();
      Set<String> old = test.filesOf(test.node(0));
      test.load();
      var arrivals = new Arrivals(test.node(0).name, test.node(0).store);

      var names = arrivals.gained(before, test.state()).stream().map(FileRef::getName).toList();

      assertFalse(names.isEmpty());
      assertEquals(Sets.difference(test.filesOf(test.node(0)), old), Set.copyOf(names));
    }
  }
}
