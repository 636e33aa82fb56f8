package org.seqshard.formats.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.seqshard.formats.fasta.FastaReader;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.RegionReader;
import org.seqshard.formats.regions.RegionSummary;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.formats.text.Refusal;
import org.seqshard.formats.text.Spool;

/** One FASTA file that holds many samples, and the region files that they share. */
final class SplitFasta {
  private final String fileName;
  private final By by;
  private final Spool records = new Spool();
  private final Map<String, Long> lengths;

  /** What makes a sample. PanSN names read {@code sample#haplotype#contig}. */
  enum By {
    HAPLOTYPE,
    SAMPLE,
    CONTIG
  }

  /** Reads the whole file, so a fault in it is reported with its true line. */
  SplitFasta(InputFile fasta, By by) throws IOException {
    this.fileName = fasta.name();
    this.by = by;
    try (InputStream raw = fasta.open()) {
      lengths = FastaReader.read(raw, fileName, new Sorter());
    }
  }

  Set<String> parts() {
    return records.parts();
  }

  InputFile fasta(String part) throws IOException {
    return records.part(part, fileName);
  }

  /** Gives each part the rows on its own contigs, reading the file once. */
  Map<String, TrackInput> split(TrackInput shared) throws IOException {
    var rows = new Spool();
    var header = new StringBuilder();
    Set<String> withWanted = new HashSet<>();
    String trackFile = shared.file().name();
    var echo =
        new RegionReader.Echo() {
          @Override
          public void header(String line) {
            header.append(line).append('\n');
          }

          @Override
          public void row(String contig, Supplier<String> line, boolean wanted) {
            // Rows on no contig at all go to one sample, which skips and counts them.
            String part = lengths.containsKey(contig) ? partOf(contig) : firstPart();
            append(rows, part, line.get() + "\n");
            if (wanted) {
              withWanted.add(part);
            }
          }
        };
    RegionSummary summary;
    try (InputStream raw = shared.file().open()) {
      summary =
          RegionReader.read(
              raw,
              trackFile,
              shared.options().with(List.of("column=" + RegionOptions.ALL_SITES)),
              ContigLengths.of(fileName, lengths),
              _ -> {},
              echo);
    }
    RegionOptions options = shared.options().with(List.of("format=" + summary.format().spelling()));
    InputFile head = InputFile.ofText(trackFile, header.toString());
    Map<String, TrackInput> byPart = new HashMap<>();
    for (String part : parts()) {
      // The whole file has the type that is asked for, so a part may lack it.
      InputFile own = withWanted.contains(part) ? head.then(rows.part(part, trackFile)) : head;
      byPart.put(part, new TrackInput(own, options));
    }
    return byPart;
  }

  private String firstPart() {
    return parts().iterator().next();
  }

  private String partOf(String contig) {
    if (by == By.CONTIG) {
      return contig;
    }
    int afterSample = contig.indexOf('#');
    if (afterSample <= 0) {
      throw new Refusal(
          "%s is not a PanSN name (sample#haplotype#contig). For a sample a record, use split=contig."
              .formatted(Refusal.quote(contig)));
    }
    int afterHaplotype = contig.indexOf('#', afterSample + 1);
    return contig.substring(
        0, by == By.SAMPLE || afterHaplotype < 0 ? afterSample : afterHaplotype);
  }

  private static void append(Spool spool, String part, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    try {
      spool.append(part, utf8, 0, utf8.length);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private final class Sorter implements FastaSink {
    private String part = "";

    @Override
    public void contig(String name, String header, long line) {
      part = partOf(name);
      append(records, part, ">" + header + "\n");
    }

    @Override
    public void letters(byte[] letters, int from, int to) throws IOException {
      records.append(part, letters, from, to);
    }

    @Override
    public void endContig() {
      append(records, part, "\n");
    }
  }
}
