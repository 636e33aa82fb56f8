package org.seqshard.formats.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** Parses VCF records into the stretch of the reference that each one covers. */
final class VcfRows implements RowParser {
  private static final Splitter COMMAS = Splitter.on(',').trimResults();
  private static final Splitter SEMICOLONS = Splitter.on(';').trimResults().omitEmptyStrings();
  private static final int FIRST_SAMPLE = 9;
  private static final Set<String> POINTS = Set.of("INS", "BND", "TRA", "CTX");
  private static final Set<String> SPANNING = Set.of("DEL", "DUP", "INV", "CNV");

  private static final Set<String> COLUMN_KEYS = Set.of("REF", "ALT", "QUAL", "FILTER", "GT");
  private static final Pattern BEFORE_ESCAPES =
      Pattern.compile("##fileformat=VCFv(3|4\\.[012]\\b)");
  private static final Pattern BEFORE_SPANS = Pattern.compile("##fileformat=VCFv(3|4\\.[0-3]\\b)");
  private static final Pattern SIGN_AND_POINT = Pattern.compile("^[-+]|\\.0++$");
  private static final Pattern BASES = Pattern.compile("(?i)[ACGTN]++");
  private static final Pattern ALT = Pattern.compile("(?i)[ACGTN*.,-]++|.*[<\\[\\]].*");
  private static final Pattern ESCAPE = Pattern.compile("(?i)%(3[ABD]|25|2C|0[9AD])");

  private final Genotypes genotypes;
  private final RowPlacer contigs;
  private boolean escaped = true;
  private boolean lengthIsSpan;

  VcfRows(Genotypes genotypes, RowPlacer contigs) {
    this.genotypes = genotypes;
    this.contigs = contigs;
  }

  /** Whether a line of the header changes how records are read. */
  boolean noteHeader(String line) {
    if (line.startsWith("##fileformat=VCF")) {
      escaped = !BEFORE_ESCAPES.matcher(line).lookingAt();
      lengthIsSpan = !BEFORE_SPANS.matcher(line).lookingAt();
    } else if (line.startsWith("#CHROM\tPOS")) {
      genotypes.noteHeader(line);
    } else {
      return false;
    }
    return true;
  }

  @Override
  public @Nullable Row parse(String line) {
    // The samples' columns stay in one piece, since there can be a million.
    List<String> columns = Cells.TABS.limit(FIRST_SAMPLE + 1).splitToList(line);
    if (columns.size() < 8) {
      throw new Refusal(
          "a VCF record has at least 8 columns separated by tabs, but this one has %d."
              .formatted(columns.size()));
    }
    long position = Fields.signedPosition("POS", columns.get(1));
    String ref = columns.get(3);
    if (!ref.matches("[A-Za-z]+")) {
      throw new Refusal("REF is missing: %s is not bases.".formatted(Refusal.quote(ref)));
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    attributes.put("REF", ref);
    Fields.keep(attributes, "ALT", columns.get(4));
    Fields.keep(attributes, "FILTER", columns.get(6));
    for (String pair :
        Fields.split(SEMICOLONS, columns.get(7).equals(".") ? "" : columns.get(7), "INFO keys")) {
      String[] sides = pair.split("=", 2);
      String key = COLUMN_KEYS.contains(sides[0]) ? "INFO/" + sides[0] : sides[0];
      attributes.putIfAbsent(key, sides.length > 1 ? decode(sides[1]) : "true");
    }

    long end = position - 1 + ref.length();
    Set<String> types = new LinkedHashSet<>();
    List<String> alleles = Fields.split(COMMAS, columns.get(4), "alleles");
    String keys = columns.size() > FIRST_SAMPLE ? columns.get(FIRST_SAMPLE - 1) : "";
    String cells = columns.size() > FIRST_SAMPLE ? columns.get(FIRST_SAMPLE) : "";
    String own = genotypes.cellOf(cells);
    var carried = new BitSet();
    if (own == null) {
      carried.set(0, alleles.size());
    } else {
      String call = Genotypes.call(keys, own);
      attributes.put("GT", call);
      carried = Genotypes.carried(call, alleles.size());
    }
    if (carried.isEmpty()) {
      return null;
    }
    for (int i : carried.stream().toArray()) {
      String type = VcfAlleles.type(ref, alleles.get(i));
      types.add(type);
      if (alleles.get(i).startsWith("<") && !POINTS.contains(type)) {
        boolean oneContig = endsOn(columns.get(0), attributes.getOrDefault("CHR2", "."), type);
        end = Math.max(end, symbolEnd(position, type, i, alleles, attributes, oneContig));
      }
    }
    if (types.contains(VcfAlleles.BLOCK)) {
      end = Math.max(end, blockEnd(position, keys, own == null ? cells : own, attributes));
    }
    return new Row(
        columns.get(0),
        position == 0 ? 0 : position - 1,
        end,
        Strand.NONE,
        Fields.optional(columns.get(2)),
        Fields.score(columns.get(5), "QUAL", attributes),
        VcfAlleles.type(types),
        attributes);
  }

  /**
   * Whether END lies on the record's own contig. Tools that rename CHROM leave CHR2 as it was, so
   * for a deletion or the like a name that the sample lacks tells nothing.
   */
  private boolean endsOn(String chrom, String second, String type) {
    return isMissing(second)
        || contigs.alias(second).equals(contigs.alias(chrom))
        || (SPANNING.contains(type) && !contigs.isContig(second));
  }

  private String decode(String value) {
    return escaped && value.indexOf('%') >= 0
        ? ESCAPE.matcher(value).replaceAll(found -> URLDecoder.decode(found.group(), UTF_8))
        : value;
  }

  /**
   * Where a symbolic allele ends; zero if the record does not say. From VCF 4.4 on SVLEN is its
   * length. Before, it is the change in length: 0 for an inversion, and twice the span for two more
   * copies. END is then right, except that it belongs to the longest of several alleles.
   */
  private long symbolEnd(
      long position,
      String type,
      int allele,
      List<String> alleles,
      Map<String, String> info,
      boolean oneContig) {
    List<String> lengths = Fields.split(COMMAS, info.getOrDefault("SVLEN", "."), "lengths");
    boolean hasEnd = oneContig && !isMissing(info.getOrDefault("END", "."));
    boolean byLength = lengthIsSpan || !hasEnd;
    long length =
        SPANNING.contains(type) && (byLength || severalSpan(alleles)) ? length(lengths, allele) : 0;
    if (length > 0) {
      return byLength ? position + length : Math.min(position + length, statedEnd(position, info));
    }
    return hasEnd ? statedEnd(position, info) : 0;
  }

  private static boolean severalSpan(List<String> alleles) {
    return alleles.stream().filter(alt -> SPANNING.contains(VcfAlleles.symbol(alt))).count() > 1;
  }

  private static long length(List<String> lengths, int allele) {
    String text = allele < lengths.size() ? lengths.get(allele) : ".";
    return isMissing(text)
        ? 0
        : Fields.position("SVLEN", SIGN_AND_POINT.matcher(text).replaceAll(""));
  }

  private static boolean isMissing(String value) {
    return value.isEmpty() || value.equals(".") || value.equals("NA");
  }

  /** Whether some sample's alleles of this record can have the type. */
  static boolean canHave(String line, @Nullable String type) {
    if (type == null) {
      return false;
    }
    List<String> columns = Cells.TABS.limit(6).splitToList(line);
    List<String> types =
        COMMAS
            .splitToStream(columns.get(4))
            .map(alt -> VcfAlleles.type(columns.get(3), alt))
            .toList();
    return types.contains(type) || VcfAlleles.type(types).equals(type);
  }

  /** Whether a row with no header above it has the shape of a record. */
  static boolean isRecord(String[] columns) {
    return columns.length >= 8
        && Fields.isDigits(columns[1])
        && BASES.matcher(columns[3]).matches()
        && ALT.matcher(columns[4]).matches()
        && (Fields.optional(columns[5]) == null || Fields.number(columns[5]) != null)
        && Fields.number(columns[6]) == null;
  }

  /** Zero if the record states none. */
  private static long statedEnd(long position, Map<String, String> info) {
    String text = info.getOrDefault("END", ".");
    if (isMissing(text)) {
      return 0;
    }
    long end = Fields.position("END", text);
    if (end < position) {
      throw new Refusal("POS %d is after END %d.".formatted(position, end));
    }
    return end;
  }

  /** VCF 4.5 gives a block's length for each sample, in the FORMAT field LEN. */
  private static long blockEnd(long position, String keys, String cells, Map<String, String> info) {
    long end = Math.max(statedEnd(position, info), endOf(position, info.getOrDefault("LEN", ".")));
    if (keys.contains("LEN")) {
      for (String cell : Cells.TABS.split(cells)) {
        String length = Objects.requireNonNullElse(Genotypes.field(keys, cell, "LEN"), ".");
        end = Math.max(end, endOf(position, length));
      }
    }
    return end;
  }

  private static long endOf(long position, String length) {
    return length.equals(".") ? 0 : position - 1 + Fields.position("LEN", length);
  }
}
