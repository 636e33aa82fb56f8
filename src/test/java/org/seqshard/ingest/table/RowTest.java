package org.seqshard.ingest.table;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;

class RowTest {
  @Test
  void taskThatAddsToARangeFetchesOnlyItsTextAndMarks() {
    var state = new MemoryCatalog(LoadCluster.SETTINGS, List.of("a", "b")).state();
    var crew =
        new Crew(
            Reflection.newProxy(
                World.class,
                (_, method, _) -> method.getName().equals("state") ? state : Duration.ZERO));
    var range = Range.newBuilder();
    List<FileKind> all =
        List.of(FileKind.TEXT, FileKind.REGIONS, FileKind.MARKS, FileKind.LOCAL_PLAIN);
    all.forEach(kind -> range.addFilesBuilder().setKind(kind));

    assertEquals(
        List.of(FileKind.TEXT, FileKind.MARKS),
        kinds(new Row(range.build(), false).input(crew, new Output())));
    assertEquals(all, kinds(new Row(range.build(), true).input(crew, new Output())));
  }

  private static List<FileKind> kinds(Range range) {
    return range.getFilesList().stream().map(FileRef::getKind).toList();
  }
}
