package org.seqshard.index.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Syncs;
import org.seqshard.index.store.DiskCheck.Verdict;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

class FileStoreTest {
  @TempDir Path folder;

  private static byte[] content() {
    byte[] bytes = new byte[300_000];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static FileRef write(FileStore store) {
    try (FileOutput out = store.create(FileKind.TEXT)) {
      out.write(content());
      return out.finish();
    }
  }

  @Test
  void fileThatWouldTakeTheRoomKeptFreeLeavesNothingUnlessItReplacesOne() throws IOException {
    var store = FileStore.durable(folder);
    store.keepFree(() -> Long.MAX_VALUE);
    assertThrows(UncheckedIOException.class, () -> write(store));
    try (var left = Files.list(folder)) {
      assertEquals(0, left.count());
    }

    FileRef ref = write(FileStore.durable(folder));

    assertEquals(ref, write(store));
  }

  @Test
  void contentIsSyncedBeforeItsName() throws IOException {
    var store = FileStore.durable(folder);

    List<String> synced =
        Syncs.during(() -> write(store)).stream()
            .filter(path -> path.startsWith(folder))
            .map(path -> path.equals(folder) ? "name" : "content")
            .toList();

    assertEquals(List.of("content", "name"), synced);
  }

  @Test
  void finishedFileIsReadBackAfterRestartAndOnlyByItsOwner() throws IOException {
    FileRef ref = write(FileStore.durable(folder));

    var store = FileStore.durable(folder);

    assertArrayEquals(content(), store.open(ref).readAll().toArray(FileFormat.BYTE));
    assertEquals(
        "rw-------",
        PosixFilePermissions.toString(Files.getPosixFilePermissions(store.path(ref.getName()))));
  }

  @Test
  void fileOfAnotherFormatIsKeptButNotRead() throws IOException {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    var bytes = MemorySegment.ofArray(Files.readAllBytes(store.path(ref.getName())));
    long footer = bytes.byteSize() - FileFormat.FOOTER_BYTES;
    bytes.set(FileFormat.INT, 12, 99);
    bytes.set(FileFormat.INT, footer, FileFormat.checksum(bytes.asSlice(0, footer)));
    Files.write(store.path(ref.getName()), bytes.toArray(FileFormat.BYTE));

    var error = assertThrows(SeqshardException.class, () -> store.open(ref));

    assertTrue(error.getMessage().contains("has format 99"), error.getMessage());
    assertThrows(SeqshardException.class, () -> store.openScattered(ref));
    assertTrue(store.has(ref.getName()));
  }

  @Test
  void copyEarnsTheNameOfItsOriginal() {
    var source = FileStore.durable(folder.resolve("a"));
    FileRef ref = write(source);

    try (PendingFile copy = FileStore.durable(folder.resolve("b")).receive()) {
      copy.write(source.open(ref).whole().asByteBuffer());
      assertEquals(ref.getName(), copy.publish());
    }
  }

  @Test
  void unfinishedFileLeavesNothing() throws IOException {
    try (FileOutput out = FileStore.durable(folder).create(FileKind.TEXT)) {
      out.write(content());
    }

    try (var left = Files.list(folder)) {
      assertEquals(List.of(), left.toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 13, 64, 150_000, 300_067})
  void damageAfterOpeningIsNoticedAtOnce(int offset) throws IOException {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    StoredFile file = store.open(ref);
    Path path = store.path(ref.getName());

    byte[] bytes = Files.readAllBytes(path);
    bytes[offset] ^= 1;
    Files.write(path, bytes);

    assertFalse(file.untouched());
    var error = assertThrows(SeqshardException.class, () -> store.open(ref));
    assertTrue(error.getMessage().contains(ref.getName()), error.getMessage());
    assertFalse(store.holds(ref));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150_000, 300_067})
  void checkPastTheCacheTellsASoundFileFromADamagedOne(int offset) throws IOException {
    var store = FileStore.durable(folder);
    Path path = store.path(write(store).getName());
    assertInstanceOf(Verdict.Sound.class, new DiskCheck().of(path));

    byte[] bytes = Files.readAllBytes(path);
    bytes[offset] ^= 1;
    Files.write(path, bytes);

    assertInstanceOf(Verdict.Damaged.class, new DiskCheck().of(path));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 255, 256, 257, 131_008, 131_009, 9_000_000})
  void bodyOfAnySizePassesItsChecks(int size) {
    var store = FileStore.scratch(folder);
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    try (FileOutput out = store.create(FileKind.TEXT)) {
      out.write(bytes);

      assertArrayEquals(bytes, store.open(out.finish()).readAll().toArray(FileFormat.BYTE));
    }
  }

  /** In the magic, the version, the header's zeros and the footer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 13, 40, -1})
  void silentFlipInTheFrameIsNeverCopied(int offset) {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    StoredFile file = store.open(ref);
    long at = Math.floorMod(offset, ref.getBytes());
    BitRot.flip(store.path(ref.getName()), at * 8);

    assertThrows(SeqshardException.class, () -> file.copyOfWhole(at, 1));

    assertFalse(store.holds(ref));
  }

  @Test
  void silentFlipFailsOnlyReadsOfItsBlockAndThenTheFileIsNotHeld() {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    StoredFile file = store.open(ref);

    BitRot.flip(store.path(ref.getName()), (FileFormat.HEADER_BYTES + 1000) * 8L);

    file.check(0, 768);
    file.check(1024, 5000);
    assertTrue(store.holds(ref));
    var error = assertThrows(SeqshardException.class, () -> file.readLong(761));
    assertEquals(ErrorCode.UNAVAILABLE, error.code());
    assertFalse(store.holds(ref));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyScatteredReadsGoWithoutReadAhead() throws IOException {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);

    StoredFile scattered = store.openScattered(ref);

    assertArrayEquals(content(), scattered.readAll().toArray(FileFormat.BYTE));
    assertFalse(readsAhead(scattered.readAll()));
    assertTrue(readsAhead(scattered.readingAhead().readAll()));
    assertTrue(readsAhead(scattered.whole()));
    assertTrue(readsAhead(store.open(ref).readAll()));
  }

  /** The kernel marks a mapping that is read at random with the flag "rr". */
  private static boolean readsAhead(MemorySegment firstPage) throws IOException {
    String start = Long.toHexString(firstPage.address() & -4096) + "-";
    return Files.readAllLines(Path.of("/proc/self/smaps")).stream()
        .dropWhile(line -> !line.startsWith(start))
        .filter(line -> line.startsWith("VmFlags:"))
        .map(flags -> !flags.contains(" rr"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void queryNeedsNoWholeCheckUntilItMeetsDamage() {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    BitRot.flip(store.path(ref.getName()), (FileFormat.HEADER_BYTES + 1000) * 8L);

    StoredFile file = store.openScattered(ref);

    file.check(1024, 5000);
    assertThrows(SeqshardException.class, () -> file.readingAhead().readLong(1000));
    assertFalse(file.untouched());
    assertThrows(SeqshardException.class, () -> store.openScattered(ref));
    assertFalse(store.holds(ref));

    write(store);
    assertArrayEquals(content(), store.openScattered(ref).readAll().toArray(FileFormat.BYTE));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 150_000})
  void queryIsRefusedAFileThatWasCutShort(int bytes) throws IOException {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    Path path = store.path(ref.getName());
    Files.write(path, Arrays.copyOf(Files.readAllBytes(path), bytes));

    var error = assertThrows(SeqshardException.class, () -> store.openScattered(ref));

    assertEquals(ErrorCode.UNAVAILABLE, error.code());
    assertFalse(store.holds(ref));
  }

  @Test
  void nameCannotLeaveTheFolder() {
    assertThrows(SeqshardException.class, () -> FileStore.durable(folder).path("../token"));
  }

  /** Reads as the real one does, unless it is given a fault that the cache does not show. */
  private static final class FaultyDisk extends DiskCheck {
    boolean wrong;
    boolean failing;

    @Override
    boolean hasItsChecksum(Path path) throws IOException, ReflectiveOperationException {
      if (failing) {
        throw new IOException("Input/output error");
      }
      return !wrong && super.hasItsChecksum(path);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cacheDoesNotVouchForAFileThatIsWrongOrUnreadableOnTheDisk(boolean unreadable) {
    var disk = new FaultyDisk();
    var store = new FileStore(folder, null, disk);
    FileRef ref = write(store);
    assertTrue(store.holds(ref));
    disk.wrong = !unreadable;
    disk.failing = unreadable;

    var error = assertThrows(SeqshardException.class, () -> store.verify(ref));

    assertTrue(error.getMessage().contains(ref.getName()), error.getMessage());
    assertThrows(SeqshardException.class, () -> store.open(ref));
    assertFalse(store.holds(ref));
  }

  @Test
  void fileSystemWithoutDirectReadsIsCheckedThroughTheCache() {
    var disk = new FaultyDisk();
    disk.failing = true;
    var store = new FileStore(folder, null, disk);
    FileRef ref = write(store);
    assertTrue(store.holds(ref));

    BitRot.flip(store.path(ref.getName()), 8000);

    assertThrows(SeqshardException.class, () -> store.verify(ref));
  }

  @Test
  void faultThatPassesCostsNoFile() {
    var store = FileStore.durable(folder);
    FileRef ref = write(store);
    BitRot.flip(store.path(ref.getName()), 8000);
    assertFalse(store.holds(ref));

    BitRot.flip(store.path(ref.getName()), 8000);

    assertArrayEquals(content(), store.verify(ref).readAll().toArray(FileFormat.BYTE));
    assertTrue(store.holds(ref));
  }

  @Test
  void fileWhoseNameCouldNotBeSyncedIsNotHeld() {
    FileRef ref = write(FileStore.scratch(folder.resolve("other")));
    var failing = new AtomicBoolean(true);
    var names =
        new FolderSync(folder) {
          @Override
          void sync() throws IOException {
            if (failing.get()) {
              throw new IOException("Input/output error");
            }
          }
        };
    var store = new FileStore(folder, names, new DiskCheck());

    assertThrows(UncheckedIOException.class, () -> write(store));

    assertFalse(store.holds(ref));
    failing.set(false);
    assertTrue(store.holds(ref));
  }
}
