package org.seqshard.cluster.catalog.raft;

import com.google.common.collect.Maps;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Rules;
import org.seqshard.common.Disk;
import org.seqshard.wire.Command;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.LedgerVersion;
import org.seqshard.wire.Remains;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of this node's seats, past and present, each named GENERATION-RANDOM. Inside is
 * Ratis's storage: log segments, and snapshots that are a LedgerImage in a {@link CheckedFile}. Not
 * thread-safe.
 */
public final class SeatFolders {
  /** Raft's own rule for the more complete log, within the newer group. */
  public static final Comparator<Remains> MORE_COMPLETE =
      Comparator.comparing(Remains::hasLedger)
          .thenComparingLong(Remains::getGeneration)
          .thenComparingLong(Remains::getTerm)
          .thenComparingLong(Remains::getLogIndex);

  private static final Logger LOG = LoggerFactory.getLogger(SeatFolders.class);

  private static final Remains NONE = Remains.getDefaultInstance();

  /** The heap may have no room for a second catalog. */
  private static final Parser<LedgerVersion> VERSION_ALONE =
      DiscardUnknownFieldsParser.wrap(LedgerVersion.parser());

  /** Seats that fail before they have caught up must not pile up. */
  private static final int EARLIER_KEPT = 2;

  /** Deeper down are only the parts of snapshots that have not arrived whole. */
  private static final int DEPTH = 3;

  private final Path root;
  private @Nullable Path newest;
  private boolean hasEarlier;

  public SeatFolders(Path root) {
    this.root = root;
  }

  Path create(long generation) throws IOException {
    List<Path> earlier = folders();
    if (earlier.size() > EARLIER_KEPT) {
      Map<Path, Remains> logs = Maps.toMap(earlier, folder -> withoutState(read(folder)));
      Path best = Collections.max(earlier, Comparator.comparing(logs::get, MORE_COMPLETE));
      earlier.stream()
          .filter(folder -> !folder.equals(best) && !isUnread(logs.getOrDefault(folder, NONE)))
          .forEach(SeatFolders::delete);
    }
    hasEarlier = true;
    newest = Files.createTempDirectory(Files.createDirectories(root), generation + "-");
    return newest;
  }

  private static boolean isUnread(Remains log) {
    return log.getLacksLog() && !log.hasLedger();
  }

  private static Remains withoutState(Remains log) {
    return log.hasLedger()
        ? log.toBuilder().setLedger(LedgerImage.getDefaultInstance()).build()
        : log;
  }

  /** Ratis syncs its files, but not the folders that lead to them. */
  static void sync(Path folder) throws IOException {
    try (var paths = Files.walk(folder, 2)) {
      for (Path path : paths.filter(Files::isDirectory).toList()) {
        Disk.sync(path);
      }
    }
    Disk.sync(folder.resolve(".."));
    Disk.sync(folder.resolve("../.."));
  }

  public long generation() {
    return folders().stream().mapToLong(SeatFolders::generation).max().orElse(0);
  }

  private static long generation(Path folder) {
    String name = folder.getFileName().toString();
    return Long.parseLong(name.substring(0, name.indexOf('-')));
  }

  /** The best log, applied to its end. No seat may be running. */
  public Remains best() {
    List<Remains> logs = folders().stream().map(SeatFolders::read).toList();
    Remains best = logs.stream().max(MORE_COMPLETE).orElse(NONE);
    List<Remains> rivals =
        logs.stream()
            .filter(log -> !best.hasLedger() || log.getGeneration() >= best.getGeneration())
            .toList();
    return best.toBuilder()
        .setLacksLog(rivals.stream().anyMatch(Remains::getLacksLog))
        .setUnreadable(rivals.stream().anyMatch(Remains::getUnreadable))
        .build();
  }

  /** Call only once the newest seat has caught up with its group. */
  public void deleteEarlier() {
    if (hasEarlier) {
      folders().stream().filter(folder -> !folder.equals(newest)).forEach(SeatFolders::delete);
      hasEarlier = false;
    }
  }

  public void deleteAll() {
    folders().forEach(SeatFolders::delete);
    newest = null;
  }

  private static void delete(Path folder) {
    try {
      Disk.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> folders() {
    try (var paths = Files.list(root)) {
      return paths.filter(path -> path.getFileName().toString().matches("\\d+-\\d+")).toList();
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Damage makes a log shorter or absent, as a rollback would. A failure to read it does not. */
  private static Remains read(Path folder) {
    Remains.Builder log;
    try {
      log = replay(folder);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Ignoring the catalog log in {}: {}", folder, e.getMessage());
      log = lacking(folder);
    }
    return log.getLacksLog() && !canRead(folder)
        ? log.clearLedger().setUnreadable(true).build()
        : log.build();
  }

  private static Remains.Builder lacking(Path folder) {
    return Remains.newBuilder().setGeneration(generation(folder)).setLacksLog(true);
  }

  private static boolean canRead(Path folder) {
    try {
      for (Path file : files(folder)) {
        Files.copy(file, OutputStream.nullOutputStream());
      }
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static Remains.Builder replay(Path folder) throws IOException {
    Optional<Path> snapshot =
        snapshots(folder).stream().max(Comparator.comparing(SeatFolders::end));
    if (snapshot.isEmpty()) {
      // A seat gets a snapshot before any entry.
      var hasEntries = new AtomicBoolean();
      var _ = LogSegments.read(files(folder), _ -> hasEntries.set(true));
      return hasEntries.get() ? lacking(folder) : Remains.newBuilder();
    }
    var replay = new Replay(snapshot.get());
    boolean whole = LogSegments.read(files(folder), replay::accept);
    boolean cutShort = replay.last.getIndex() < membersIndex(folder);
    return replay
        .remains()
        .setGeneration(generation(folder))
        .setLacksLog(!whole || replay.hasGap || cutShort);
  }

  /** Ratis keeps the last entry that changed the members in a file of its own too. */
  private static long membersIndex(Path folder) throws IOException {
    for (Path file : files(folder)) {
      if (file.endsWith("raft-meta.conf")) {
        try {
          return LogEntryProto.parseFrom(Files.readAllBytes(file)).getIndex();
        } catch (IOException e) {
          LOG.debug("The log is read without {}", file, e);
        }
      }
    }
    return 0;
  }

  /** Whether any snapshot or log may have a record of a sample from before this version. */
  public boolean holdRecordsBefore(long version) {
    try {
      List<Long> versions = new ArrayList<>();
      for (Path folder : folders()) {
        for (Path snapshot : snapshots(folder)) {
          versions.add(
              CheckedFile.read(snapshot, VERSION_ALONE).getCatalog().getHead().getVersion());
        }
        if (!snapshotParts(folder).isEmpty()) {
          return true;
        }
        if (!LogSegments.read(files(folder), e -> versionBuiltOn(e).ifPresent(versions::add))) {
          // Damage hides what follows it, until that is erased too.
          return true;
        }
      }
      return versions.stream().anyMatch(found -> found < version);
    } catch (IOException | UncheckedIOException _) {
      // Ratis has just deleted a file.
      return true;
    }
  }

  /**
   * Ratis keeps what it got of a snapshot whose transfer broke off. One that is still arriving is
   * later than any that its seat has.
   */
  public void deleteOvertakenParts() throws IOException {
    for (Path folder : folders()) {
      long had = snapshots(folder).stream().mapToLong(s -> end(s).getIndex()).max().orElse(-1);
      for (Path part : snapshotParts(folder)) {
        if (end(part).getIndex() <= had) {
          Files.deleteIfExists(part);
        }
      }
    }
  }

  /** Of an entry that has records of samples, or hashes of their names. */
  private static OptionalLong versionBuiltOn(LogEntryProto entry) {
    Command command =
        entry.hasStateMachineLogEntry()
            ? LedgerMachine.command(entry)
            : Command.getDefaultInstance();
    return command.hasRestoreVersion()
            || command.getCommitVersion().getStartedCount() > 0
            || command.getTicketsList().stream().anyMatch(ticket -> ticket.getNamesCount() > 0)
        ? OptionalLong.of(
            command.hasConfirmChange()
                ? command.getConfirmChange().getParentVersion()
                : command.getCommitVersion().getParentVersion())
        : OptionalLong.empty();
  }

  private static final class Replay {
    private final Ledger ledger;
    private TermIndex last;
    private boolean hasGap;

    Replay(Path snapshot) throws IOException {
      LedgerImage image = Ledger.read(snapshot);
      ledger = new Ledger(image, Rules.of(image.getCatalog()));
      last = end(snapshot);
    }

    /** Entries of an older term can be left over from before a snapshot was installed. */
    void accept(LogEntryProto entry) {
      if (entry.getTerm() < last.getTerm()) {
        return;
      }
      hasGap |= entry.getIndex() > last.getIndex() + 1;
      if (entry.getIndex() == last.getIndex() + 1) {
        last = TermIndex.valueOf(entry);
        if (entry.hasStateMachineLogEntry()) {
          ledger.apply(LedgerMachine.command(entry));
        }
      }
    }

    Remains.Builder remains() {
      return Remains.newBuilder()
          .setTerm(last.getTerm())
          .setLogIndex(last.getIndex())
          .setLedger(ledger.toImage());
    }
  }

  private static TermIndex end(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }

  private static List<Path> snapshots(Path folder) throws IOException {
    return files(folder).stream().filter(SeatFolders::isSnapshot).toList();
  }

  private static List<Path> snapshotParts(Path folder) throws IOException {
    try (var paths = Files.walk(folder)) {
      return paths
          .filter(path -> folder.relativize(path).getNameCount() > DEPTH && isSnapshot(path))
          .toList();
    }
  }

  private static boolean isSnapshot(Path file) {
    return SimpleStateMachineStorage.SNAPSHOT_REGEX
        .matcher(file.getFileName().toString())
        .matches();
  }

  private static List<Path> files(Path folder) throws IOException {
    try (var paths = Files.walk(folder, DEPTH)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}
