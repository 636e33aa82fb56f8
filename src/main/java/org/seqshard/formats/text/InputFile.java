package org.seqshard.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Bytes that can be read any number of times, by any thread: a file, a part of one, or generated
 * text.
 *
 * @param name what errors call it
 * @param bytes its size, for showing progress; an estimate for generated text
 */
public record InputFile(String name, long bytes, Opener opener) {
  /** Starts a fresh stream at the first byte. */
  public interface Opener {
    InputStream open() throws IOException;
  }

  public static InputFile of(Path path) throws IOException {
    return new InputFile(path.toString(), Files.size(path), () -> Files.newInputStream(path));
  }

  public static InputFile ofText(String name, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return new InputFile(name, utf8.length, () -> new ByteArrayInputStream(utf8));
  }

  /** These bytes, and then those of another file. */
  public InputFile then(InputFile next) {
    return new InputFile(
        name, bytes + next.bytes, () -> new SequenceInputStream(open(), next.open()));
  }

  public InputStream open() throws IOException {
    return opener.open();
  }
}
