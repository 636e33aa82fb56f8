package org.seqshard.formats.regions;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** Parses VCF records into the stretch of the reference that each one covers. */
final class VcfRows {
  private static final Splitter TABS = Splitter.on('\t').trimResults();
  private static final Splitter COMMAS = Splitter.on(',');
  private static final Splitter COLONS = Splitter.on(':');
  private static final Splitter SEMICOLONS = Splitter.on(';').omitEmptyStrings();
  private static final int FIRST_SAMPLE = 9;
  private static final String BLOCK = "REF_BLOCK";
  private static final Set<String> SPANNING = Set.of("DEL", "DUP", "INV", "CNV");

  private VcfRows() {}

  static Row parse(String line) {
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
      attributes.putIfAbsent(sides[0], sides.length > 1 ? GffRows.decode(sides[1]) : "true");
    }

    long end = position - 1 + ref.length();
    Set<String> types = new LinkedHashSet<>();
    List<String> alleles = Fields.split(COMMAS, columns.get(4), "alleles");
    List<String> lengths = Fields.split(COMMAS, attributes.getOrDefault("SVLEN", "."), "lengths");
    for (int i = 0; i < alleles.size(); i++) {
      String type = type(ref, alleles.get(i));
      types.add(type);
      String length = i < lengths.size() ? lengths.get(i) : ".";
      if (SPANNING.contains(type) && !length.equals(".")) {
        end = Math.max(end, position + Math.abs(Fields.signedPosition("SVLEN", length)));
      } else if (alleles.get(i).startsWith("<") && !type.equals("INS") && !type.equals("BND")) {
        end = Math.max(end, statedEnd(position, attributes));
      }
    }
    if (types.contains(BLOCK)) {
      end = Math.max(end, blockEnd(position, columns, attributes));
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
  private static long blockEnd(long position, List<String> columns, Map<String, String> info) {
    long end = Math.max(statedEnd(position, info), endOf(position, info.getOrDefault("LEN", ".")));
    int field =
        columns.size() > FIRST_SAMPLE
            ? Iterables.indexOf(COLONS.split(columns.get(8)), "LEN"::equals)
            : -1;
    if (field >= 0) {
      for (String sample : TABS.split(columns.get(FIRST_SAMPLE))) {
        String length = COLONS.splitToStream(sample).skip(field).findFirst().orElse(".");
        end = Math.max(end, endOf(position, length));
      }
    }
    return end;
  }

  private static long endOf(long position, String length) {
    return length.equals(".") ? 0 : position - 1 + Fields.position("LEN", length);
  }
}
