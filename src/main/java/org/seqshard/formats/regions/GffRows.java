package org.seqshard.formats.regions;

import static org.seqshard.formats.regions.GffAttributes.decode;

import com.google.common.base.Strings;
import java.util.List;
import java.util.Map;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** Parses the lines of GFF3 and GTF, which differ only in their last column. */
final class GffRows {
  private static final List<String> NAME_KEYS =
      List.of("Name", "gene_name", "ID", "gene", "gene_id", "transcript_id");

  private GffRows() {}

  static Row parse(String line, RegionFormat format) {
    List<String> columns = Fields.split(Cells.TABS, line.stripTrailing(), "columns");
    if (columns.size() < 8 || columns.size() > 9) {
      throw new Refusal(
          "a %s row has 9 columns separated by tabs%s, but this one has %d."
              .formatted(format, columns.size() < 8 ? ", not spaces" : "", columns.size()));
    }
    long first = Fields.signedPosition("start", columns.get(3));
    long last = Fields.signedPosition("end", columns.get(4));
    if (!Fields.STRANDS.contains(columns.get(6))) {
      throw new Refusal("strand %s is not +, -, . or ?.".formatted(Refusal.quote(columns.get(6))));
    }
    boolean escaped = format == RegionFormat.GFF3;
    Map<String, String> attributes =
        GffAttributes.of(columns.size() > 8 ? columns.get(8) : ".", columns.get(2));
    String name =
        NAME_KEYS.stream()
            .map(attributes::get)
            .filter(value -> !Strings.isNullOrEmpty(value))
            .findFirst()
            .orElse(null);
    keepColumn(attributes, "source", escaped ? decode(columns.get(1)) : columns.get(1));
    keepColumn(attributes, "phase", columns.get(7));
    return new Row(
        escaped ? decode(columns.get(0)) : columns.get(0),
        first - 1,
        last,
        Strand.of(columns.get(6)),
        name,
        Fields.score(columns.get(5), "score", attributes),
        Fields.optional(escaped ? decode(columns.get(2)) : columns.get(2)),
        attributes);
  }

  /** An attribute that is named like the column moves aside. */
  private static void keepColumn(Map<String, String> attributes, String key, String text) {
    if (Fields.optional(text) != null) {
      String own = attributes.put(key, text);
      if (own != null && !own.equals(text)) {
        attributes.put("column9/" + key, own);
      }
    }
  }
}
