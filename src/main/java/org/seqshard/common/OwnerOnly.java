package org.seqshard.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Makes files and folders that only their owner can read. */
public final class OwnerOnly {
  private static final FileAttribute<Set<PosixFilePermission>> FILE = permitting("rw-------");
  private static final FileAttribute<Set<PosixFilePermission>> FOLDER = permitting("rwx------");

  private static final String DRAFT = ".draft";
  private static final Set<String> PUT_THERE_FIRST = Set.of("secret", "token", "lost+found");

  private OwnerOnly() {}

  private static FileAttribute<Set<PosixFilePermission>> permitting(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }

  /** Makes the folder and its parents, where they are missing. */
  public static Path folder(Path folder) throws IOException {
    return Files.createDirectories(folder, FOLDER);
  }

  /** Also closes one that was just made for this purpose, but none with other things in it. */
  public static Path ownFolder(Path folder) throws IOException {
    try (var entries = Files.list(folder(folder))) {
      boolean unused =
          entries.allMatch(entry -> PUT_THERE_FIRST.contains(String.valueOf(entry.getFileName())));
      if (unused && Files.getOwner(folder).getName().equals(System.getProperty("user.name"))) {
        Files.setPosixFilePermissions(folder, FOLDER.value());
      }
    }
    return folder;
  }

  public static FileChannel open(Path file) throws IOException {
    return FileChannel.open(file, Set.of(CREATE, WRITE, APPEND), FILE);
  }

  public static OutputStream append(Path file) throws IOException {
    return Channels.newOutputStream(open(file));
  }

  public static void write(Path file, String text) throws IOException {
    write(file, text.getBytes(UTF_8));
  }

  public static void write(Path file, byte[] bytes) throws IOException {
    write(file, out -> out.write(bytes));
  }

  /** What a file is to hold. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Deletes what crashes have left of writes. Nothing may be writing in the folder. */
  public static void deleteDrafts(Path folder) throws IOException {
    try (var drafts = Files.newDirectoryStream(folder, DRAFT + "*")) {
      for (Path draft : drafts) {
        Files.delete(draft);
      }
    }
  }

  /** Replaces a file in one step that survives a power loss. */
  public static void write(Path file, Content content) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling(".");
    Path draft = Files.createTempFile(folder, DRAFT, "", FILE);
    try {
      try (var out = new BufferedOutputStream(Files.newOutputStream(draft))) {
        content.writeTo(out);
      }
      Disk.sync(draft);
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    Disk.sync(folder);
  }
}
