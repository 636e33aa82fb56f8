package org.seqshard.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.function.Executable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.fasta.FastaReader;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionSummary;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.text.InputFile;

/** Reads whole inputs into memory for tests. */
public final class Inputs {
  private Inputs() {}

  /** A public data file, which is kept outside the repository. Skips the test if it is absent. */
  public static Path shared(String name) {
    Path path = Path.of(System.getenv().getOrDefault("SEQSHARD_TEST_DATA", "../shared/data"), name);
    assumeTrue(Files.exists(path), "no test data at " + path);
    return path.toAbsolutePath();
  }

  /** Letters by header. */
  public static Map<String, String> fasta(InputFile file) throws IOException {
    Map<String, String> contigs = new LinkedHashMap<>();
    var sink =
        new FastaSink() {
          final ByteArrayOutputStream text = new ByteArrayOutputStream();
          String current;

          @Override
          public void contig(String name, String header, long line) {
            current = header;
            text.reset();
          }

          @Override
          public void letters(byte[] letters, int from, int to) {
            text.write(letters, from, to - from);
          }

          @Override
          public void endContig() {
            contigs.put(current, text.toString(US_ASCII));
          }
        };
    try (InputStream raw = file.open()) {
      Map<String, Long> lengths = FastaReader.read(raw, file.name(), sink);
      assertEquals(
          contigs.values().stream().map(text -> (long) text.length()).toList(),
          List.copyOf(lengths.values()));
    }
    return contigs;
  }

  public static List<Region> regions(TrackInput track, ContigLengths contigs) throws IOException {
    List<Region> regions = new ArrayList<>();
    RegionSummary summary = track.read(contigs, regions::add);
    assertEquals(regions.size(), summary.regions());
    return regions;
  }

  public static InputFile file(String name, byte[] bytes) {
    return new InputFile(name, bytes.length, () -> new ByteArrayInputStream(bytes));
  }

  public static byte[] gzip(String... members) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (String member : members) {
      try (var out = new GZIPOutputStream(bytes)) {
        out.write(member.getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  public static void assertRefused(Executable reading, String... parts) {
    SeqshardException refusal = assertThrows(SeqshardException.class, reading);
    assertEquals(ErrorCode.BAD_INPUT, refusal.code());
    for (String part : parts) {
      assertTrue(refusal.getMessage().contains(part), refusal.getMessage() + " lacks " + part);
    }
  }
}
