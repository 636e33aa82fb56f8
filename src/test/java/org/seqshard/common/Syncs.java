package org.seqshard.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Shows what this process syncs, which otherwise only a loss of power would. */
public final class Syncs {
  private Syncs() {}

  /** The files and folders, in order, by the names under which they were opened. */
  public static List<Path> during(Runnable work) throws IOException {
    Path events = Files.createTempFile("syncs", ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.dump(events);
      return RecordingFile.readAllEvents(events).stream()
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> event.getString("path"))
          .filter(Objects::nonNull)
          .map(path -> Path.of(path).normalize())
          .toList();
    } finally {
      Files.delete(events);
    }
  }
}
