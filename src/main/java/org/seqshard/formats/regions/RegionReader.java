package org.seqshard.formats.regions;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** Streams a BED, narrowPeak, broadPeak, GFF3, GTF or VCF file, plain or gzipped. */
public final class RegionReader {
  private RegionReader() {}

  /**
   * Reads the whole stream and leaves it open. Every region lies within its contig. They come in
   * the file's order, except that one which wraps over an origin comes last, in two pieces.
   */
  public static RegionSummary read(
      InputStream raw,
      String fileName,
      RegionOptions options,
      ContigLengths contigs,
      Consumer<Region> regions)
      throws IOException {
    return read(raw, fileName, options, contigs, regions, (_, _) -> {});
  }

  /** Also gives each row's contig, as the sample names it, and its line as written. */
  public static RegionSummary read(
      InputStream raw,
      String fileName,
      RegionOptions options,
      ContigLengths contigs,
      Consumer<Region> regions,
      BiConsumer<String, String> rowLines)
      throws IOException {
    var lines = new Lines(raw);
    var placer = new RowPlacer(fileName, options, contigs, regions);
    RegionFormat format = options.format();
    long records = 0;
    try {
      for (String line = lines.next(); line != null; line = lines.next()) {
        String text = line.stripLeading();
        if (text.startsWith("##FASTA") || (text.startsWith(">") && isGff(format))) {
          lines.drain();
          break;
        } else if (text.isEmpty() || text.startsWith("#") || BedRows.isTrackLine(text)) {
          format = format == null ? RegionFormat.declaredBy(text).orElse(null) : format;
          placer.noteDirective(text);
        } else if (text.startsWith(">")) {
          throw new Refusal("this looks like FASTA, not a region file.");
        } else if (records > 0 || !BedRows.namesColumns(text)) {
          format = format == null ? RegionFormat.of(text, fileName) : format;
          Row row = parse(Lines.requireUtf8(line), format);
          records++;
          rowLines.accept(placer.contigOf(row), line);
          placer.place(row, format, lines.number());
        }
      }
    } catch (Refusal refusal) {
      throw refusal.at(fileName, lines.number());
    }
    placer.finish();
    return new RegionSummary(
        format == null ? RegionFormat.of("", fileName) : format,
        records,
        placer.regions(),
        placer.skipped());
  }

  static boolean isGff(@Nullable RegionFormat format) {
    return format == RegionFormat.GFF3 || format == RegionFormat.GTF;
  }

  private static Row parse(String line, RegionFormat format) {
    return switch (format) {
      case BED, NARROW_PEAK, BROAD_PEAK -> BedRows.parse(line, format);
      case GFF3, GTF -> GffRows.parse(line, format);
      case VCF -> VcfRows.parse(line);
    };
  }
}
