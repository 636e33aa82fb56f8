package org.seqshard.formats.regions;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.seqshard.formats.text.Refusal;

/** The kinds of region file. */
public enum RegionFormat {
  BED("bed"),
  BED3("bed3"),
  BED4("bed4"),
  BED5("bed5"),
  BED_GRAPH("bedGraph"),
  NARROW_PEAK("narrowPeak"),
  BROAD_PEAK("broadPeak"),
  GFF3("gff3"),
  GTF("gtf"),
  VCF("vcf");

  private final String spelling;

  RegionFormat(String spelling) {
    this.spelling = spelling;
  }

  /** The name that users write, which is also the usual extension. */
  public String spelling() {
    return spelling;
  }

  /** How many columns mean what BED or bedGraph says. Later ones become attributes. */
  int bedColumns() {
    return switch (this) {
      case BED3 -> 3;
      case BED4, BED_GRAPH -> 4;
      case BED5 -> 5;
      default -> 6;
    };
  }

  static Optional<RegionFormat> spelled(String name) {
    return Arrays.stream(values()).filter(f -> f.spelling.equalsIgnoreCase(name)).findAny();
  }

  static List<String> spellings() {
    return Arrays.stream(values()).map(RegionFormat::spelling).toList();
  }

  /** The format that a comment or track line announces. */
  static Optional<RegionFormat> declaredBy(String line) {
    if (line.startsWith("##fileformat=VCF") || line.startsWith("#CHROM\tPOS\tID")) {
      return Optional.of(VCF);
    }
    if (line.matches("##gff-version\\s+3.*")) {
      return Optional.of(GFF3);
    }
    return Stream.of(NARROW_PEAK, BROAD_PEAK, BED_GRAPH)
        .filter(format -> format.isTypeOf(line))
        .findFirst();
  }

  private boolean isTypeOf(String line) {
    return line.startsWith("track")
        && line.matches("(?i).*\\stype\\s*=\\s*[\"']?" + spelling + "\\b.*");
  }

  /** The format of a file that announces none. Its first row outweighs its extension. */
  static RegionFormat of(String firstRow, String fileName, boolean namedBed) {
    String extension =
        fileName.toLowerCase(Locale.ROOT).replaceFirst("\\.b?gz$", "").replaceFirst("^.*\\.", "");
    RegionFormat named =
        switch (extension) {
          case "gff" -> GFF3;
          case "bdg", "bg" -> BED_GRAPH;
          default -> spelled(extension).orElse(BED);
        };
    String[] columns = firstRow.split("\t", 10);
    boolean placed =
        columns.length >= 3 && Fields.isDigits(columns[1]) && Fields.isDigits(columns[2]);
    if (named != VCF && VcfRows.isRecord(columns)) {
      if (!placed) {
        return VCF;
      }
      if (!namedBed) {
        throw new Refusal(
            "the row may be BED, or a VCF record whose ID is a number. Give the track the option"
                + " format=bed or format=vcf.");
      }
    }
    if (placed) {
      return named == GFF3 || named == GTF ? BED : named;
    }
    boolean nineColumns =
        columns.length >= 8
            && !columns[1].matches("[-+]?[0-9].*")
            && Fields.isDigits(columns[3])
            && Fields.isDigits(columns[4]);
    if (!nineColumns && named != GFF3 && named != GTF) {
      return named;
    }
    String attributes = columns.length > 8 ? columns[8].strip() : "";
    if (GffAttributes.hasGff3Syntax(attributes)) {
      return GFF3;
    }
    return attributes.contains(" ") || named == GTF ? GTF : GFF3;
  }
}
