package org.seqshard.upkeep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.SampleRecord;

/**
 * A backup on disk. {@code files} has the ranges' files and a length-delimited BackupManifest, each
 * named by its content. {@code backup.json} names the manifest and is written last, so the folder
 * holds its earlier backup whole until the next one is.
 */
public record BackupFolder(Path folder) {
  private static final String MARK = "A seqshard backup. It is whole if backup.json is here.\n";

  /** The content of backup.json. That of release 0.1.0 names no cluster. */
  public record Label(
      long version, int samples, long bytes, String manifest, @Nullable String cluster) {}

  public boolean holdsBackup() {
    return Files.exists(labelPath());
  }

  /** The names of the sound files here, from an earlier backup or an unfinished one. */
  public Set<String> soundFiles() throws IOException {
    FileStore store = store();
    Set<String> sound = new HashSet<>();
    for (String name : store.names()) {
      if (earnsName(store.path(name))) {
        sound.add(name);
      }
    }
    return sound;
  }

  /**
   * Reads a {@link BackupStream} that leaves out the files that were sound. It replaces only a
   * backup of the same cluster, and none of a later version.
   */
  public Label receive(InputStream in, Set<String> sound) throws IOException {
    FileStore store = store();
    BackupManifest manifest = BackupStream.readManifest(in);
    if (holdsBackup()) {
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
            cluster(manifest));
    kept.add(label.manifest);
    OwnerOnly.write(labelPath(), new String(Json.write(label), UTF_8) + "\n");
    store.names().stream().filter(name -> !kept.contains(name)).forEach(store::delete);
    return label;
  }

  private void requireSuccessor(BackupManifest next) throws IOException {
    Label label = label();
    boolean sameCluster =
        label.cluster == null
            ? descends(next, manifest(label))
            : label.cluster.equals(cluster(next));
    if (!sameCluster) {
      throw refusal("a backup of another cluster");
    }
    if (next.getVersion() < label.version) {
      throw refusal(
          "version %d, which is later than %d".formatted(label.version, next.getVersion()));
    }
  }

  /**
   * A cluster gives an id to one genome for good, so the samples that both have tell them apart.
   */
  private static boolean descends(BackupManifest later, BackupManifest earlier) {
    var byId = Maps.uniqueIndex(earlier.getSamplesList(), SampleRecord::getId);
    boolean shared = false;
    for (SampleRecord sample : later.getSamplesList()) {
      SampleRecord before = byId.get(sample.getId());
      if (before != null) {
        if (!before.getName().equals(sample.getName())
            || !before.getDigest().equals(sample.getDigest())
            || before.getAddedVersion() != sample.getAddedVersion()) {
          return false;
        }
        shared = true;
      }
    }
    return shared && later.getNextSampleId() >= earlier.getNextSampleId();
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

  /** The backup as a {@link BackupStream}. The folder is only read. */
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
    var bytes = new ByteArrayOutputStream();
    manifest.writeDelimitedTo(bytes);
    try (var pending = store.receive()) {
      pending.write(ByteBuffer.wrap(bytes.toByteArray()));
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

  /** Someone else's {@code files} folder, a node's above all, must never be tidied as a backup. */
  private FileStore store() throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, folder + " is a file. Give a folder.");
    }
    Path mark = folder.resolve("README");
    if (!Files.exists(mark) || !Files.readString(mark, ISO_8859_1).equals(MARK)) {
      try (var entries = Files.list(OwnerOnly.folder(folder))) {
        if (entries.anyMatch(entry -> !entry.endsWith("lost+found"))) {
          throw new SeqshardException(
              ErrorCode.BAD_INPUT, folder + " holds other files. Give a new or empty folder.");
        }
      }
      OwnerOnly.write(mark, MARK);
    }
    return FileStore.durable(filesPath());
  }

  private Path filesPath() {
    return folder.resolve("files");
  }

  private Path labelPath() {
    return folder.resolve("backup.json");
  }
}
