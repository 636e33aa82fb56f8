package org.seqshard.formats.regions;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** Streams a BED, narrowPeak, broadPeak, GFF3, GTF or VCF file, plain or gzipped. */
public final class RegionReader {
  private final String fileName;
  private final RegionOptions options;
  private final RegionLines lines;
  private final RowPlacer placer;
  private final VcfRows vcf;
  private final Echo echo;
  private @Nullable RegionFormat format;
  private @Nullable String columnNames;
  private @Nullable RowParser parser;
  private long records;

  /** Hears the lines that a part of the file would need, as they are written. */
  public interface Echo {
    default void header(String line) {}

    /** The contig is named as the sample names it. */
    default void row(String contig, String line) {}
  }

  private RegionReader(
      InputStream raw,
      String fileName,
      RegionOptions options,
      ContigLengths contigs,
      Consumer<Region> regions,
      Echo echo) {
    this.fileName = fileName;
    this.options = options;
    this.lines = new RegionLines(raw);
    this.placer = new RowPlacer(fileName, options, contigs, regions);
    this.vcf = new VcfRows(new Genotypes(options.column(), contigs.sample()));
    this.echo = echo;
    this.format = options.format();
  }

  /**
   * Reads the whole stream and leaves it open. Every region lies within its contig. They come in
   * the file's order, except that those which may wrap over an origin come last.
   */
  public static RegionSummary read(
      InputStream raw,
      String fileName,
      RegionOptions options,
      ContigLengths contigs,
      Consumer<Region> regions)
      throws IOException {
    return read(raw, fileName, options, contigs, regions, new Echo() {});
  }

  public static RegionSummary read(
      InputStream raw,
      String fileName,
      RegionOptions options,
      ContigLengths contigs,
      Consumer<Region> regions,
      Echo echo)
      throws IOException {
    return new RegionReader(raw, fileName, options, contigs, regions, echo).readAll();
  }

  private RegionSummary readAll() throws IOException {
    try {
      for (String line = lines.next(); line != null; line = lines.next()) {
        if (line.startsWith("##FASTA") || (line.startsWith(">") && isGff(format))) {
          lines.skipSequences();
        } else if (line.startsWith(">")) {
          throw new Refusal("this looks like FASTA, not a region file.");
        } else if (!RegionLines.isRow(line) || (records == 0 && BedHeader.namesColumns(line))) {
          readHeader(line);
        } else {
          readRow(Lines.requireUtf8(line));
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

  private void readHeader(String line) {
    format = format == null ? RegionFormat.declaredBy(line).orElse(null) : format;
    String uncommented = line.replaceFirst("^#\\s*", "");
    columnNames = BedHeader.namesColumns(uncommented) ? uncommented : columnNames;
    placer.noteDirective(line);
    if (vcf.noteHeader(line)) {
      echo.header(line);
    }
  }

  private void readRow(String line) throws IOException {
    RegionFormat kind = format == null ? RegionFormat.of(line, fileName) : format;
    format = kind;
    parser = parser == null ? parserFor(kind, line) : parser;
    Row row = parser.parse(line);
    records++;
    if (row != null) {
      echo.row(placer.contigOf(row), line);
      placer.place(row, kind, lines.number());
    }
  }

  private RowParser parserFor(RegionFormat kind, String firstRow) throws IOException {
    if (kind == RegionFormat.VCF) {
      return vcf;
    }
    if (options.column() != null && !options.column().equals(RegionOptions.ALL_SITES)) {
      throw new Refusal("the option column is for VCF, but this file is " + kind.spelling() + ".");
    }
    return isGff(kind)
        ? line -> GffRows.parse(line, kind)
        : new BedRows(kind, options.format() == null, columnNames, lines.rowsFrom(firstRow));
  }

  static boolean isGff(@Nullable RegionFormat format) {
    return format == RegionFormat.GFF3 || format == RegionFormat.GTF;
  }
}
