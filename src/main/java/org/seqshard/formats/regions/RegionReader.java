package org.seqshard.formats.regions;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** Streams a BED, narrowPeak, broadPeak, GFF3, GTF or VCF file, plain or gzipped. */
public final class RegionReader {
  private final String fileName;
  private final RegionOptions options;
  private final RegionLines lines;
  private final RowChoice choice;
  private final RowPlacer placer;
  private final VcfRows vcf;
  private final Echo echo;
  private @Nullable RegionFormat format;
  private final BedHeader header;
  private @Nullable String columnNames;
  private @Nullable RowParser parser;
  private long records;

  /** Hears the lines that a part of the file would need, as they are written. */
  public interface Echo {
    default void header(String line) {}

    /**
     * Hears a row that gave the sample something.
     *
     * @param contig as the sample names it
     * @param wanted whether it has, or for some sample can have, the type that the track takes
     */
    default void row(String contig, Supplier<String> line, boolean wanted) {}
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
    this.choice = new RowChoice(options);
    this.placer = new RowPlacer(fileName, options, contigs, choice, regions);
    this.vcf = new VcfRows(new Genotypes(options.column(), contigs.sample()), placer);
    this.echo = echo;
    this.header = new BedHeader(fileName);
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
        } else if (!RegionLines.isRow(line)) {
          readHeader(line);
        } else if (records == 0 && BedHeader.namesColumns(line)) {
          columnNames = line;
          header.note(line);
        } else if (!line.equals(columnNames)) {
          // Files joined by cat repeat their column names.
          readRow(Lines.requireUtf8(line));
        }
      }
    } catch (Refusal refusal) {
      throw refusal.at(fileName, lines.number());
    }
    placer.finish();
    return new RegionSummary(
        format == null ? RegionFormat.of("", fileName, false) : format,
        records,
        placer.regions(),
        placer.skipped());
  }

  private void readHeader(String line) {
    RegionFormat.declaredBy(line).ifPresent(this::declare);
    header.note(line);
    placer.noteDirective(line);
    if (vcf.noteHeader(line)) {
      echo.header(line);
    }
  }

  private void declare(RegionFormat declared) {
    if (format == null) {
      format = declared;
    } else if (options.format() == null && records > 0 && declared != format && !isGff(declared)) {
      throw new Refusal(
          "this line starts a %s file, but the rows above were read as %s. Give each its own track."
              .formatted(declared.spelling(), format.spelling()));
    }
  }

  private void readRow(String line) throws IOException {
    RegionFormat kind =
        format == null ? RegionFormat.of(line, fileName, header.isNamedBed()) : format;
    format = kind;
    RowParser rows = parser == null ? parserFor(kind, line) : parser;
    parser = rows;
    Row row = rows.parse(line);
    records++;
    boolean wanted =
        (row != null && choice.matches(row, kind))
            || (kind == RegionFormat.VCF && VcfRows.canHave(line, options.type()));
    if (wanted) {
      choice.noteWanted();
    }
    if (row != null) {
      echo.row(placer.contigOf(row), () -> rows.plain(line), wanted);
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
    if (isGff(kind)) {
      return line -> GffRows.parse(line, kind);
    }
    var layout = new BedLayout(lines.rowsFrom(firstRow));
    if (options.format() != null || kind != RegionFormat.BED) {
      return new BedRows(kind, layout, null);
    }
    header.requireBed(layout.firstRows(), placer::isContig);
    return new BedRows(kind, layout, header);
  }

  static boolean isGff(@Nullable RegionFormat format) {
    return format == RegionFormat.GFF3 || format == RegionFormat.GTF;
  }
}
