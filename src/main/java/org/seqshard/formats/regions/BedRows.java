package org.seqshard.formats.regions;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** Parses the lines of BED, narrowPeak and broadPeak. */
final class BedRows {
  private static final Splitter TABS = Splitter.on('\t').trimResults();
  private static final Splitter BLANKS = Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings();
  private static final Set<String> STRANDS = Set.of("+", "-", ".", "*", "?");
  private static final List<String> PEAK_COLUMNS =
      List.of("signalValue", "pValue", "qValue", "peak");
  private static final List<String> BED12_COLUMNS =
      List.of("thickStart", "thickEnd", "itemRgb", "blockCount", "blockSizes", "blockStarts");
  private static final Pattern TRACK_LINE =
      Pattern.compile(
          "track(\\s*+$|\\s++\\w++\\s*+=)|browser\\s++(position|hide|dense|pack|squish|full|pix)\\b");
  private static final Pattern COLUMN_NAMES =
      Pattern.compile("(?i)\\S++\\s++\\S{0,20}(start|begin|from)\\S*+\\s++\\S{0,20}(end|stop|to)");

  private BedRows() {}

  /** A contig may be called "track", so the word alone does not decide. */
  static boolean isTrackLine(String line) {
    return (line.startsWith("track") || line.startsWith("browser"))
        && TRACK_LINE.matcher(line).lookingAt();
  }

  static boolean namesColumns(String line) {
    return COLUMN_NAMES.matcher(line).lookingAt();
  }

  static Row parse(String line, RegionFormat format) {
    List<String> columns = split(line).stream().map(BedRows::unquoted).toList();
    if (columns.size() < 3) {
      throw new Refusal(
          "a BED row needs a contig, a start and an end, but this is %s."
              .formatted(Refusal.quote(line)));
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    Double score = Fields.score(column(columns, 4), "column5", attributes);
    String strand = column(columns, 5);
    if (!STRANDS.contains(strand)) {
      Fields.keep(attributes, "column6", strand);
    }
    List<String> names =
        format != RegionFormat.BED
            ? PEAK_COLUMNS
            : columns.size() == 12 ? BED12_COLUMNS : List.of();
    for (int i = 6; i < columns.size(); i++) {
      String key = i - 6 < names.size() ? names.get(i - 6) : "column" + (i + 1);
      Fields.keep(attributes, key, columns.get(i));
    }
    return new Row(
        columns.get(0),
        Fields.signedPosition("start", columns.get(1)),
        Fields.signedPosition("end", columns.get(2)),
        Strand.of(strand),
        Fields.optional(column(columns, 3)),
        score,
        null,
        attributes);
  }

  /**
   * Repeated tabs are one separator, unless single tabs leave the positions and the strand in their
   * places: then they mark an empty name or score.
   */
  private static List<String> split(String line) {
    List<String> columns = Fields.split(TABS, line.strip(), "columns");
    if (!(Fields.isDigits(column(columns, 1))
        && Fields.isDigits(column(columns, 2))
        && columns.size() > 5
        && STRANDS.contains(columns.get(5)))) {
      columns = TABS.omitEmptyStrings().splitToList(line);
    }
    boolean tabbed =
        columns.size() >= 3 && columns.subList(0, 3).stream().noneMatch(c -> c.contains(" "));
    return tabbed ? columns : Fields.split(BLANKS, line, "columns");
  }

  /** R quotes its text columns unless told not to. */
  private static String unquoted(String cell) {
    boolean quoted = cell.length() > 1 && cell.startsWith("\"") && cell.endsWith("\"");
    return quoted ? cell.substring(1, cell.length() - 1) : cell;
  }

  private static String column(List<String> columns, int index) {
    return index < columns.size() ? columns.get(index) : ".";
  }
}
