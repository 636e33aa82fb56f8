package org.seqshard.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ChildJvm;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

@EnabledOnOs(OS.LINUX)
class MappingsTest {
  private static final Duration GIVE_UP = Duration.ofMinutes(1);

  @TempDir Path folder;

  /** Keeps mappings from the collector. */
  private final List<StoredFile> inUse = new ArrayList<>();

  private static FileRef write(FileStore store, int number) {
    try (FileOutput out = store.create(FileKind.TEXT)) {
      out.write(new byte[number]);
      return out.finish();
    }
  }

  private static long mappingsIn(Path folder) throws IOException {
    try (var lines = Files.lines(Path.of("/proc/self/maps"))) {
      return lines.filter(line -> line.contains(folder.toString())).count();
    }
  }

  @Test
  void fileHasTwoMappingsHoweverOftenItIsChecked() throws IOException {
    var store = FileStore.scratch(folder);
    FileRef ref = write(store, 1000);

    for (int i = 0; i < 100; i++) {
      inUse.addAll(List.of(store.openScattered(ref), store.open(ref), store.verify(ref)));
    }

    assertEquals(2, mappingsIn(folder));
  }

  @Test
  void checkSeesADamagedCopyThatTookTheFilesPlaceAndTime() throws IOException {
    var store = FileStore.scratch(folder);
    FileRef ref = write(store, 1000);
    store.open(ref);
    Path path = store.path(ref.getName());
    Path copy = Files.copy(path, folder.resolve("copy"));
    BitRot.flip(copy, 4000);
    Files.setLastModifiedTime(copy, Files.getLastModifiedTime(path));
    Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);

    assertThrows(SeqshardException.class, () -> store.verify(ref));
    assertFalse(store.holds(ref));
  }

  @Test
  void youngMappingsEndUnderTheCollectorThatNodesUse() throws Exception {
    Path options =
        Files.writeString(
            folder.resolve("options"),
            Resources.toString(Resources.getResource("jvm/all.options"), UTF_8)
                + Resources.toString(Resources.getResource("jvm/node.options"), UTF_8));
    Process child = ChildJvm.start("@" + options, DeletesAFile.class, folder + "/files");

    try (var out = child.inputReader()) {
      assertEquals("left 0", out.lines().toList().getLast());
    }
  }

  /** An old holder that is dropped, as a cache's entry is, points at a new mapping. */
  static final class DeletesAFile {
    private static List<StoredFile> holder = new ArrayList<>(1);

    public static void main(String[] arguments) throws IOException {
      var store = FileStore.scratch(Path.of(arguments[0]));
      for (int i = 0; i < 4; i++) {
        System.gc();
      }
      FileRef ref = write(store, 1000);
      holder.add(store.open(ref));
      holder = List.of();
      store.delete(ref.getName());

      store.awaitUnmapped();

      System.out.println("left " + mappingsIn(store.folder()));
    }
  }

  @Test
  void smallDeletedFilesAreUnmappedAsOthersAreMapped() throws IOException {
    var old = FileStore.scratch(folder.resolve("old"));
    for (int i = 0; i < 100; i++) {
      old.open(write(old, i));
    }
    // This makes them old objects, which the collections of new ones pass over.
    System.gc();
    old.names().forEach(old::delete);
    FileRef ref = write(FileStore.scratch(folder), 1);

    for (int i = 0; i < 2 * MappingBudget.GROWTH_PER_COLLECTION; i++) {
      inUse.add(StoredFile.map(ref, FileStore.path(folder, ref.getName()), () -> {}));
    }

    assertTrue(Patience.await(GIVE_UP, () -> mappingsIn(old.folder()) == 0));
  }

  @Test
  void spentBudgetRefusesUntilMappingsAreUnreachable() throws IOException {
    var budget = new MappingBudget(80);
    List<Object> owners = new ArrayList<>();
    for (int i = 0; i < 70; i++) {
      owners.add(new Object());
      budget.takeUntilUnreachable(owners.getLast());
    }

    var error = assertThrows(IOException.class, () -> budget.takeUntilUnreachable(owners));

    assertTrue(String.valueOf(error.getMessage()).contains("vm.max_map_count from 80"));
    owners.clear();
    assertTrue(Patience.await(GIVE_UP, () -> takes(budget)));
  }

  private static boolean takes(MappingBudget budget) {
    try {
      budget.takeUntilUnreachable(new Object());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void loadsStopAtAQuarterOfTheLimit() {
    var budget = new MappingBudget(80);

    budget.requireRoomForLoad(20, Instant.EPOCH);
    var error =
        assertThrows(SeqshardException.class, () -> budget.requireRoomForLoad(21, Instant.EPOCH));

    assertTrue(error.getMessage().contains("no load above 20"), error.getMessage());
  }

  @Test
  void loadIsToldToWaitForAsLongAsTheFilesGetFewer() {
    var budget = new MappingBudget(80);
    BiPredicate<Integer, Integer> waits =
        (files, minute) ->
            assertThrows(
                    SeqshardException.class,
                    () -> budget.requireRoomForLoad(files, Instant.ofEpochSecond(60L * minute)))
                .details()
                .containsKey(FileStore.GETTING_FEWER);

    assertTrue(waits.test(30, 0) && waits.test(32, 4) && waits.test(29, 8) && waits.test(31, 12));
    assertFalse(waits.test(29, 14));
    budget.requireRoomForLoad(20, Instant.ofEpochSecond(900));
    assertTrue(waits.test(40, 16));
  }
}
