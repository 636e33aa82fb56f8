package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFolderTest {
  @Test
  void noChangeIsDoneBeforeTheFolderOfItsSegmentIsSynced(@TempDir Path root) throws IOException {
    Path events = root.resolve("events.jfr");
    try (var nodes = new Nodes(root, 2);
        var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      nodes.commit(0);
      recording.dump(events);
    }

    List<String> synced =
        RecordingFile.readAllEvents(events).stream().map(event -> event.getString("path")).toList();
    for (String node : List.of("node-0", "node-1")) {
      assertTrue(
          synced.stream()
              .anyMatch(
                  path ->
                      path != null
                          && path.startsWith(root.resolve(node).toString())
                          && path.endsWith("/current")),
          synced.toString());
    }
  }
}
