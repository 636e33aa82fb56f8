package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.ingest.LoadCluster;

class DrainedTransferTest {
  @TempDir Path folder;

  @Test
  void backupOutlastsTheDrainOfAllSourcesOfItsPresentFile() throws IOException {
    try (var test = new SteppedCluster(folder.resolve("old"), 5, 1 << 30);
        var fresh = new LoadCluster(folder.resolve("fresh"), 2)) {
      // The node that serves the backup holds nothing.
      test.drain(0, true);
      test.load();
      List<String> sources = test.state().ranges().getFirst().getReplicasList();
      var leaving = test.cluster.nodes.stream().filter(n -> sources.contains(n.name)).toList();
      test.cluster.beforeCall =
          call -> {
            if (call.method().equals("ReadChunk")) {
              test.cluster.beforeCall = _ -> {};
              for (LoadCluster.Node node : leaving) {
                test.drain(node.name, true);
                test.exhaust(Upkeep::repair);
                assertEquals(List.of(), test.rangesOf(node));
                node.kill();
              }
            }
          };
      var backup = new ByteArrayOutputStream();

      test.cluster.backups().write(Optional.empty(), Set.of(), backup);

      assertTrue(leaving.stream().noneMatch(test.cluster.live()::contains));
      fresh.restore(backup.toByteArray());
      fresh.assertHoldsExactly(test.loaded);
    }
  }
}
