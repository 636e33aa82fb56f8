package org.seqshard.upkeep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Recovery;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.VersionRecord;

/**
 * A backup on disk. {@code files} has the ranges' files and a length-delimited BackupManifest, each
 * named by its content. {@code backup.json} names the manifest and is written last, so the folder
 * holds its earlier backup whole until the next one is. A writer locks {@code README}.
 */
public record BackupFolder(Path folder) {
  private static final String MARK = "A seqshard backup. It is whole if backup.json is here.\n";

  /**
   * The content of backup.json. That of release 0.1.0 names no cluster, and that of 0.2.0 no date.
   */
  public record Label(
      long version,
      int samples,
      long bytes,
      String manifest,
      @Nullable String cluster,
      @Nullable Long committedMillis) {}

  /**
   * A backup that has been made.
   *
   * @param purged its files hold nothing but what its version shows
   */
  public record Received(Label label, boolean purged) {}

  public boolean holdsBackup() {
    return Files.exists(labelPath());
  }

  /** Takes the folder for one backup. Throws CONFLICT while another, or a restore, has it. */
  public Writer write() throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, folder + " is a file. Give a folder.");
    }
    if (!Files.exists(markPath())) {
      requireEmpty();
      OwnerOnly.open(markPath()).close();
    }
    var mark = FileChannel.open(markPath(), READ, WRITE);
    try {
      requireLock(mark, false);
      requireMark(mark);
      return new Writer(mark, FileStore.durable(filesPath()));
    } catch (IOException | RuntimeException e) {
      mark.close();
      throw e;
    }
  }

  /** Keeps backups out of the folder until it is closed. The folder is only read. */
  public Closeable keepAsItIs() throws IOException {
    if (!Files.isRegularFile(markPath())) {
      return () -> {};
    }
    var mark = FileChannel.open(markPath());
    try {
      requireLock(mark, true);
    } catch (IOException _) {
      // A file system without locks, on which no backup can run either.
    } catch (RuntimeException e) {
      mark.close();
      throw e;
    }
    return mark;
  }

  private void requireLock(FileChannel mark, boolean shared) throws IOException {
    try {
      if (mark.tryLock(0, Long.MAX_VALUE, shared) != null) {
        return;
      }
    } catch (OverlappingFileLockException _) {
      // This process has it.
    }
    throw new SeqshardException(
        ErrorCode.CONFLICT,
        "Another backup or restore is using " + folder + ". Nothing was changed. Wait for it.");
  }

  /**
   * Someone else's {@code files} folder, a node's above all, must never be tidied as a backup. The
   * mark is read through the locked channel, since closing any other would end the lock.
   */
  private void requireMark(FileChannel mark) throws IOException {
    byte[] found = Channels.newInputStream(mark).readNBytes(MARK.length() + 1);
    if (found.length == 0) {
      requireEmpty();
      mark.write(ISO_8859_1.encode(MARK));
      mark.force(true);
    } else if (!new String(found, ISO_8859_1).equals(MARK)) {
      throw foreign();
    }
  }

  private void requireEmpty() throws IOException {
    try (var entries = Files.list(OwnerOnly.folder(folder))) {
      if (entries.anyMatch(entry -> !entry.endsWith("lost+found") && !entry.equals(markPath()))) {
        throw foreign();
      }
    }
  }

  private SeqshardException foreign() {
    return new SeqshardException(
        ErrorCode.BAD_INPUT, folder + " holds other files. Give a new or empty folder.");
  }

  /** The folder, locked. What it finds there stays true until it is closed. */
  public final class Writer implements Closeable {
    private final FileChannel lock;
    private final FileStore store;
    private final Set<String> sound = new HashSet<>();

    private Writer(FileChannel lock, FileStore store) {
      this.lock = lock;
      this.store = store;
    }

    /** Finds the sound files here, from an earlier backup or an unfinished one. */
    public Set<String> soundFiles() {
      for (String name : store.names()) {
        try {
          if (earnsName(store.path(name))) {
            sound.add(name);
          }
        } catch (IOException _) {
          // It is replaced, like any other damaged file.
        }
      }
      return Set.copyOf(sound);
    }

    /**
     * Reads a {@link BackupStream} that leaves out the files that were found sound. It replaces
     * only a backup of the same cluster, and none of a later version or of a lost one.
     */
    public Received receive(InputStream in) throws IOException {
      BackupManifest manifest = BackupStream.readManifest(in);
      // A look-up that fails is no proof that there is none.
      if (!Files.notExists(labelPath())) {
        requireSuccessor(manifest);
      }
      Set<String> kept = new HashSet<>();
      long bytes = 0;
      for (FileRef file : files(manifest)) {
        bytes += file.getBytes();
        if (kept.add(file.getName()) && !sound.contains(file.getName())) {
          BackupStream.readFile(in, file, store);
        }
      }
      var label =
          new Label(
              manifest.getVersion(),
              manifest.getSamplesCount(),
              bytes,
              put(manifest, store),
              cluster(manifest),
              committedMillis(manifest));
      kept.add(label.manifest);
      OwnerOnly.write(labelPath(), new String(Json.write(label), UTF_8) + "\n");
      store.names().stream().filter(name -> !kept.contains(name)).forEach(store::delete);
      return new Received(label, manifest.getPurged());
    }

    @Override
    public void close() throws IOException {
      lock.close();
    }
  }

  private void requireSuccessor(BackupManifest next) {
    Label label;
    try {
      label = label();
    } catch (IOException | SeqshardException _) {
      throw refusal("a backup.json that cannot be read, so nothing says what backup it is");
    }
    if (label.cluster == null) {
      throw refusal("a backup of release 0.1.0, which does not say what cluster it is of");
    }
    if (!label.cluster.equals(cluster(next))) {
      throw refusal("a backup of another cluster");
    }
    if (next.getVersion() < label.version) {
      throw refusal(
          "version %d, which is later than %d".formatted(label.version, next.getVersion()));
    }
    if (Recovery.hasLost(next.getHistoryList(), label.version, label.committedMillis)) {
      throw refusal(
          "a version %d that the cluster has lost, and may be its only copy"
              .formatted(label.version));
    }
  }

  private static @Nullable Long committedMillis(BackupManifest manifest) {
    return manifest.getHistoryList().stream()
        .filter(record -> record.getVersion() == manifest.getVersion())
        .map(VersionRecord::getCommittedMillis)
        .findAny()
        .orElse(null);
  }

  private SeqshardException refusal(String held) {
    return new SeqshardException(
        ErrorCode.CONFLICT,
        folder + " holds " + held + ". Nothing was changed. Give a new folder.");
  }

  private static String cluster(BackupManifest manifest) {
    return HexFormat.of().toHexDigits(manifest.getCluster());
  }

  private Label label() throws IOException {
    return Json.readRequest(Files.readAllBytes(labelPath()), Label.class);
  }

  private BackupManifest manifest(Label label) throws IOException {
    Path head = FileStore.path(filesPath(), label.manifest);
    if (!earnsName(head)) {
      throw damaged(label.manifest);
    }
    try (InputStream in = Files.newInputStream(head)) {
      return BackupStream.readManifest(in);
    }
  }

  /** The backup as a {@link BackupStream}. See also {@link #keepAsItIs}. */
  public ByteSource stream() throws IOException {
    if (!holdsBackup()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, folder + " holds no finished backup: it has no backup.json.");
    }
    Label label = label();
    Path head = FileStore.path(filesPath(), label.manifest);
    List<ByteSource> parts = new ArrayList<>(List.of(MoreFiles.asByteSource(head)));
    for (FileRef file : files(manifest(label))) {
      Path path = FileStore.path(filesPath(), file.getName());
      if (Files.size(path) != file.getBytes()) {
        throw damaged(file.getName());
      }
      parts.add(MoreFiles.asByteSource(path));
    }
    return ByteSource.concat(parts);
  }

  private static String put(BackupManifest manifest, FileStore store) throws IOException {
    try (var pending = store.receive()) {
      manifest.writeDelimitedTo(
          new OutputStream() {
            @Override
            public void write(int one) {
              write(new byte[] {(byte) one}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int from, int count) {
              pending.write(ByteBuffer.wrap(bytes, from, count));
            }
          });
      return pending.publish();
    }
  }

  private static boolean earnsName(Path file) throws IOException {
    return file.endsWith(FileFormat.name(MoreFiles.asByteSource(file).hash(FileFormat.DIGEST)));
  }

  private SeqshardException damaged(String name) {
    return new SeqshardException(
        ErrorCode.BAD_INPUT, filesPath().resolve(name) + " is damaged. Nothing was changed.");
  }

  private static List<FileRef> files(BackupManifest manifest) {
    return manifest.getRangesList().stream().flatMap(r -> r.getFilesList().stream()).toList();
  }

  private Path markPath() {
    return folder.resolve("README");
  }

  private Path filesPath() {
    return folder.resolve("files");
  }

  private Path labelPath() {
    return folder.resolve("backup.json");
  }
}
