package org.seqshard.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that can be read any number of times, by any thread: a file, a part of one, or generated
 * text.
 *
 * @param name what errors call it
 * @param bytes its size, for showing progress; an estimate for generated text
 * @param stamp changes whenever the bytes do, from run to run; null if nothing is known to
 */
public record InputFile(String name, long bytes, @Nullable String stamp, Opener opener) {
  public InputFile(String name, long bytes, Opener opener) {
    this(name, bytes, null, opener);
  }

  /** Starts a fresh stream at the first byte. */
  public interface Opener {
    InputStream open() throws IOException;
  }

  public static InputFile of(Path path) throws IOException {
    return of(path.toString(), path);
  }

  public static InputFile of(String name, Path path) throws IOException {
    // Copying tools can set the time of modification back, but not that of the last change.
    var state = new TreeMap<>(Files.readAttributes(path, "unix:size,ino,lastModifiedTime,ctime"));
    String stamp = Files.isRegularFile(path) ? path.toRealPath() + " " + state : null;
    return new InputFile(name, Files.size(path), stamp, () -> Files.newInputStream(path));
  }

  public static InputFile ofText(String name, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return new InputFile(name, utf8.length, () -> new ByteArrayInputStream(utf8));
  }

  /** These bytes, and then those of another file. */
  public InputFile then(InputFile next) {
    return new InputFile(
        name,
        bytes + next.bytes,
        stamp == null || next.stamp == null ? null : stamp + "\n" + next.stamp,
        () -> new SequenceInputStream(open(), next.open()));
  }

  public InputStream open() throws IOException {
    return opener.open();
  }
}
