package org.seqshard.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Reads the files that a run leaves, which may have been packed with gzip. */
final class Lines {
  private Lines() {}

  /** Passes on all lines but headers. The reader throws IllegalArgumentException at a bad one. */
  static void read(List<Path> files, String header, String kind, Consumer<String> reader)
      throws IOException {
    for (Path file : files) {
      long number = 0;
      try (InputStream raw = Files.newInputStream(file);
          InputStream text = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw;
          var lines = new BufferedReader(new InputStreamReader(text, UTF_8))) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          number++;
          if (!line.equals(header)) {
            reader.accept(line);
          }
        }
      } catch (IllegalArgumentException bad) {
        throw new SeqshardException(
            ErrorCode.BAD_INPUT,
            file + ":" + number + ": this is not a line of " + kind + ".",
            bad);
      }
    }
  }
}
