package org.seqshard.upkeep;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.suffix.Sections;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;

/** {@code StoredClusterTest} guards a layout only if the newest stored cluster uses it. */
class StoredBackupTest {
  private static final Path NEWEST =
      Path.of("src/test/stored-cluster/format-" + FileFormat.VERSION, "backup");
  private static final Set<FileKind> NEVER_IN_A_RANGE =
      Set.of(
          FileKind.forNumber(0),
          FileKind.UNRECOGNIZED,
          FileKind.STAGED_GENOME,
          FileKind.STAGED_TRACK,
          FileKind.STAGED_SUFFIXES,
          FileKind.TEMPLATE);

  @Test
  void newestHasEveryKindOfFileSectionsInATrackAndEdits(@TempDir Path folder) throws IOException {
    List<Range> ranges;
    try (InputStream in = new BackupFolder(NEWEST).stream().openStream()) {
      ranges = BackupStream.readManifest(in).getRangesList();
    }
    List<FileRef> files = ranges.stream().flatMap(range -> range.getFilesList().stream()).toList();
    PathUtils.copyDirectory(NEWEST.resolve("files"), folder);
    var text = BinRange.open(FileStore.scratch(folder).open(files)).text();

    assertEquals(
        Set.of(FileFormat.VERSION), files.stream().map(FileRef::getFormat).collect(toSet()));
    assertEquals(
        Sets.difference(EnumSet.allOf(FileKind.class), NEVER_IN_A_RANGE),
        files.stream().map(FileRef::getKind).collect(toSet()));
    assertTrue(Ranges.bySection(ranges).keySet().containsAll(Sections.of("peak", true)));
    assertTrue(edits(text) > 0);
  }

  private static int edits(TextIndex text) {
    int edits = 0;
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      edits += text.family(key).blocks().stream().mapToInt(block -> block.edits().size()).sum();
    }
    return edits;
  }
}
