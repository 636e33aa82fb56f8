package org.seqshard.formats.regions;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.seqshard.formats.text.Refusal;

/** The lines above a BED file's rows, which may show that it is some other table. */
final class BedHeader {
  private static final Pattern TRACK_LINE =
      Pattern.compile(
          "track(\\s*+$|\\s++\\w++\\s*+=)|browser\\s++(position|hide|dense|pack|squish|full|pix)\\b");
  private static final Pattern COLUMN_NAMES =
      Pattern.compile("(?i)\\S++\\s++\\S{0,20}(start|begin|from)\\S*+\\s++\\S{0,20}(end|stop|to)");

  /** Columns of MACS, GenomicRanges, MAF and ANNOVAR tables, which all count from 1. */
  private static final Pattern ONE_BASED =
      Pattern.compile("abs_summit|seqnames|start_position|ref alt|.*(?:1|one).?based.*");

  private static final Map<String, Integer> PLACES = Map.of("name", 3, "score", 4, "strand", 5);

  private BedHeader() {}

  /** A contig may be called "track", so the word alone does not decide. */
  static boolean isTrackLine(String line) {
    return (line.startsWith("track") || line.startsWith("browser"))
        && TRACK_LINE.matcher(line).lookingAt();
  }

  static boolean namesColumns(String line) {
    return COLUMN_NAMES.matcher(line).lookingAt();
  }

  static void requireBed(String header, List<String> firstRow) {
    List<String> names =
        Splitter.onPattern(header.contains("\t") ? "\t" : " ")
            .trimResults()
            .omitEmptyStrings()
            .splitToList(header.toLowerCase(Locale.ROOT).replace("\"", ""));
    if (names.stream().anyMatch(ONE_BASED.asMatchPredicate())
        || (names.size() > 4 && ONE_BASED.matcher(names.get(3) + " " + names.get(4)).matches())
        || countsBothEnds(names, firstRow)) {
      throw new Refusal(
          "the header shows a table that counts from 1, but BED counts from 0. Subtract 1 from"
              + " each start if that is not done, and then give the track the option format=bed.");
    }
    for (int column = 3; column < Math.min(names.size(), 6); column++) {
      if (PLACES.getOrDefault(names.get(column), column) != column) {
        throw new Refusal(
            ("the header has %s in column %d, but BED goes on with name, score and strand. Put"
                    + " them in that order, or keep the rest as attributes with format=bed%d.")
                .formatted(Refusal.quote(names.get(column)), column + 1, column));
      }
    }
  }

  private static boolean countsBothEnds(List<String> names, List<String> row) {
    int column = Math.max(names.indexOf("length"), names.indexOf("width"));
    return column > 2
        && column < row.size()
        && Fields.isDigits(row.get(column))
        && Fields.position("length", row.get(column))
            == Fields.position("end", row.get(2)) - Fields.position("start", row.get(1)) + 1;
  }
}
