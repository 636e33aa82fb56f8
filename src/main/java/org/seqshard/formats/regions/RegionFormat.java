package org.seqshard.formats.regions;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The kinds of region file. */
public enum RegionFormat {
  BED("bed"),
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
    if (line.startsWith("track") && line.contains("type=narrowPeak")) {
      return Optional.of(NARROW_PEAK);
    }
    return line.startsWith("track") && line.contains("type=broadPeak")
        ? Optional.of(BROAD_PEAK)
        : Optional.empty();
  }

  /** The format of a file that announces none. Its first row outweighs its extension. */
  static RegionFormat of(String firstRow, String fileName) {
    String extension =
        fileName.toLowerCase(Locale.ROOT).replaceFirst("\\.b?gz$", "").replaceFirst("^.*\\.", "");
    RegionFormat named = spelled(extension.equals("gff") ? "gff3" : extension).orElse(BED);
    String[] columns = firstRow.split("\t", 10);
    if (columns.length >= 3 && Fields.isDigits(columns[1]) && Fields.isDigits(columns[2])) {
      return named == NARROW_PEAK || named == BROAD_PEAK || named == VCF ? named : BED;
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
    if (attributes.matches("[^=\"]*=.*")) {
      return GFF3;
    }
    return attributes.contains(" ") || named == GTF ? GTF : GFF3;
  }
}
