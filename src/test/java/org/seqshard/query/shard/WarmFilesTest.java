package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.query.shard.FileUse.Part;
import org.seqshard.wire.FileKind;

class WarmFilesTest {
  @TempDir Path folder;
  private List<FileUse> uses = List.of();

  private StoredFile run(int bases) {
    var store = FileStore.scratch(folder);
    try (var sorter = new SuffixSorter(1, FileKind.SUFFIXES, store, bases)) {
      sorter.add(1, 0, new SplittableRandom(1).longs(bases / 32 + 1).toArray(), bases);
      return store.openScattered(sorter.finish().orElseThrow());
    }
  }

  private List<String> round(WarmFiles warm, FileUse... newUses) {
    uses = List.of(newUses);
    List<FileUse> chosen = warm.choose();
    chosen.forEach(FileUse::load);
    return chosen.stream().map(FileUse::name).toList();
  }

  @Test
  void keepsWhatIsReadMostForItsSizeAsFarAsThereIsRoom() {
    StoredFile large = run(100_000);
    var sieves = new FileUse(large, Part.SIEVES, 3000);
    var rests = new FileUse(large, Part.RESTS, 200);
    var small = new FileUse(run(1000), Part.ALL, 200);
    assertEquals(large.size(), sieves.bytes() + rests.bytes());
    assertTrue(sieves.bytes() < rests.bytes());

    assertEquals(
        List.of(small.name(), sieves.name(), rests.name()),
        round(new WarmFiles(2 * large.size(), () -> uses), rests, sieves, small));
    assertEquals(
        List.of(small.name(), sieves.name()),
        round(new WarmFiles(large.size(), () -> uses), rests, sieves, small));
    assertEquals(List.of(), round(new WarmFiles(0, () -> uses), rests, sieves, small));
  }

  @Test
  void keepsLessForAWhileIfItsPagesDoNotStay() {
    StoredFile run = run(100_000);
    var sieves = new FileUse(run, Part.SIEVES, 3000);
    var rests = new FileUse(run, Part.RESTS, 200);
    var warm = new WarmFiles(2 * run.size(), () -> uses);
    assertEquals(2, round(warm, sieves, rests).size());

    warm.giveUp(run.size() / 4);

    assertEquals(List.of(sieves.name()), round(warm, sieves, rests));
    for (int i = 0; i < 60; i++) {
      round(warm, sieves, rests);
    }
    assertEquals(2, round(warm, sieves, rests).size());
  }

  @Test
  void letsGoOfADeletedFileWhenAsked() throws IOException {
    var warm = new WarmFiles(Long.MAX_VALUE, () -> uses);
    var gone = new FileUse(run(1000), Part.ALL, 200);
    var kept = new FileUse(run(100_000), Part.ALL, 200);
    round(warm, gone, kept);
    Files.delete(FileStore.path(folder, gone.file().ref().getName()));

    warm.forgetDeleted();

    assertEquals(List.of(kept.name()), round(warm));
  }

  @Test
  void keepsAFileOnlyWhileItIsInSteadyUse() {
    var warm = new WarmFiles(Long.MAX_VALUE, () -> uses);
    var few = new FileUse(run(100_000), Part.ALL, 0.4);

    assertEquals(List.of(), round(warm, few));
    assertEquals(List.of(few.name()), round(warm, few, few, few));
    for (int idle = 0; idle < WarmFiles.IDLE_ROUNDS; idle++) {
      assertEquals(List.of(few.name()), round(warm));
    }
    assertEquals(List.of(), round(warm));
  }
}
