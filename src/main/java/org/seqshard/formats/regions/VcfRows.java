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
  private static final Splitter TABS = Splitter.on('\t').trimResults();
  private static final Splitter COMMAS = Splitter.on(',');
  private static final Splitter SEMICOLONS = Splitter.on(';').omitEmptyStrings();
  private static final int FIRST_SAMPLE = 9;
  private static final String BLOCK = "REF_BLOCK";
  private static final Set<String> POINTS = Set.of("INS", "BND", "TRA", "CTX");
  private static final Set<String> SPANNING = Set.of("DEL", "DUP", "INV", "CNV");

  private static final Set<String> COLUMN_KEYS = Set.of("REF", "ALT", "QUAL", "FILTER", "GT");
  private static final Pattern BEFORE_ESCAPES =
      Pattern.compile("##fileformat=VCFv(3|4\\.[012]\\b)");
  private static final Pattern ESCAPE = Pattern.compile("(?i)%(3[ABD]|25|2C|0[9AD])");

  private final Genotypes genotypes;
  private boolean escaped = true;

  VcfRows(Genotypes genotypes) {
    this.genotypes = genotypes;
  }

  /** Whether a line of the header changes how records are read. */
  boolean noteHeader(String line) {
    if (line.startsWith("##fileformat=VCF")) {
      escaped = !BEFORE_ESCAPES.matcher(line).lookingAt();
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
    List<String> columns = TABS.limit(FIRST_SAMPLE + 1).splitToList(line.stripTrailing());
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
    List<String> lengths = Fields.split(COMMAS, attributes.getOrDefault("SVLEN", "."), "lengths");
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
    // END may then lie on the other contig.
    boolean oneContig = attributes.getOrDefault("CHR2", columns.get(0)).equals(columns.get(0));
    for (int i : carried.stream().toArray()) {
      String type = type(ref, alleles.get(i));
      types.add(type);
      String stated = SPANNING.contains(type) && i < lengths.size() ? lengths.get(i) : ".";
      // Up to VCF 4.3 this is the change in length, which for an inversion is 0.
      long length = stated.equals(".") ? 0 : Math.abs(Fields.signedPosition("SVLEN", stated));
      if (length > 0) {
        end = Math.max(end, position + length);
      } else if (alleles.get(i).startsWith("<") && !POINTS.contains(type) && oneContig) {
        end = Math.max(end, statedEnd(position, attributes));
      }
    }
    if (types.contains(BLOCK)) {
      end = Math.max(end, blockEnd(position, keys, own == null ? cells : own, attributes));
    }
    if (types.size() > 1) {
      types.remove(BLOCK);
    }
    return new Row(
        columns.get(0),
        position == 0 ? 0 : position - 1,
        end,
        Strand.NONE,
        Fields.optional(columns.get(2)),
        Fields.score(columns.get(5), "QUAL", attributes),
        types.size() == 1 ? types.iterator().next() : "MIXED",
        attributes);
  }

  private String decode(String value) {
    return escaped && value.indexOf('%') >= 0
        ? ESCAPE.matcher(value).replaceAll(found -> URLDecoder.decode(found.group(), UTF_8))
        : value;
  }

  private static String type(String ref, String allele) {
    if (allele.equals("<*>") || allele.equals("<NON_REF>") || allele.equals(".")) {
      return BLOCK;
    } else if (allele.startsWith("<") && allele.endsWith(">")) {
      return allele.substring(1, allele.length() - 1).split(":", 2)[0];
    } else if (allele.equals("*")) {
      return "OVERLAP";
    } else if (allele.contains("[") || allele.contains("]") || allele.contains(".")) {
      return "BND";
    } else if (allele.length() != ref.length()) {
      return "INDEL";
    }
    return ref.length() == 1 ? "SNV" : "MNV";
  }

  /** Zero if the record states none. */
  private static long statedEnd(long position, Map<String, String> info) {
    String text = info.getOrDefault("END", ".");
    if (text.equals(".")) {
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
      for (String cell : TABS.split(cells)) {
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
