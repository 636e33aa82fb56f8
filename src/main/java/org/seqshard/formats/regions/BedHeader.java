package org.seqshard.formats.regions;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.seqshard.formats.text.Refusal;

/** What a file's name and the lines above its rows say, which may be that it is no plain BED. */
final class BedHeader {
  private static final Pattern TRACK_LINE =
      Pattern.compile(
          "track(\\s*+$|\\s++\\w++\\s*+=)|browser\\s++(position|hide|dense|pack|squish|full|pix)\\b");
  private static final Pattern START = column("start|beg", "from|left", "From");
  private static final Pattern END = column("end|stop", "to|right", "To");

  /** What R, pandas, Polars and Excel call columns that have no name. */
  private static final Pattern UNNAMED =
      Pattern.compile("(?i)(?:[vxc]|col|column|field|var|unnamed:)[ _.]?\\d{1,2}");

  /** Columns of MACS, GenomicRanges, MAF, ANNOVAR and GATK, which all count from 1. */
  private static final Pattern ONE_BASED =
      Pattern.compile(
          "abs_summit|seqnames|start_position|ref alt|.*(?:1|one).?based.*|num_points_copy_ratio");

  /** So does BioMart, but its columns are also joined to BED. These are the first two. */
  private static final Pattern BIOMART =
      Pattern.compile(
          "chromosome(?:.scaffold.|_)name\t(?!chromstart).*|.*\t(?:exon_chrom_start|.*start\\W\\Wbp\\W)");

  private static final Pattern GRAPH = Pattern.compile("(?i)bed.?graph|\\bbdg\\b");
  private static final Pattern VALUE = Pattern.compile(".*(value|cov|depth|signal|count).*");
  private static final Pattern BED_FILE = Pattern.compile("(?i)\\.bed(\\.[^/]*+)?$");
  private static final Map<String, Integer> PLACES = Map.of("name", 3, "score", 4, "strand", 5);

  private final boolean namedBed;
  private boolean mentionsGraph;
  private boolean hasPlainNames;
  private List<String> names = List.of();

  BedHeader(String fileName) {
    namedBed = BED_FILE.matcher(fileName).find();
    mentionsGraph = GRAPH.matcher(fileName.substring(fileName.lastIndexOf('/') + 1)).find();
  }

  private static Pattern column(String parts, String words, String camelCase) {
    return Pattern.compile(
        "(?i)%s|(?<![a-z])(?:%s)(?![a-z])|(?-i:%s)$".formatted(parts, words, camelCase));
  }

  /** A contig may be called "track", so the word alone does not decide. */
  static boolean isTrackLine(String line) {
    return (line.startsWith("track") || line.startsWith("browser"))
        && TRACK_LINE.matcher(line).lookingAt();
  }

  static boolean namesColumns(String line) {
    List<String> cells = cells(line);
    return cells.size() >= 3
        && !Cells.hasPositions(cells)
        && ((START.matcher(cells.get(1)).find() && END.matcher(cells.get(2)).find())
            || isFromAndTo(cells.get(1), cells.get(2))
            || cells.subList(1, 3).stream().allMatch(UNNAMED.asMatchPredicate()));
  }

  /** As in fromPos and toPos, where "to" alone would be a part of too many words. */
  private static boolean isFromAndTo(String start, String end) {
    return !start.equalsIgnoreCase(end)
        && start.replaceFirst("(?i)from", "to").equalsIgnoreCase(end);
  }

  private static List<String> cells(String line) {
    List<String> tabbed = Cells.TABS.omitEmptyStrings().limit(100).splitToList(line);
    return tabbed.size() >= 3
        ? tabbed
        : Cells.atBlanks(line.substring(0, Math.min(line.length(), 5_000)));
  }

  /** Takes a comment, a track line or a line of column names. */
  void note(String line) {
    mentionsGraph |= line.startsWith("#") && GRAPH.matcher(line).find();
    String uncommented = line.replaceFirst("^#\\s*", "");
    if (namesColumns(uncommented) && !(hasPlainNames && line.startsWith("#"))) {
      hasPlainNames = !line.startsWith("#");
      names = cells(uncommented.toLowerCase(Locale.ROOT));
    }
  }

  boolean namesStrands() {
    return names.indexOf("strand") == 5;
  }

  boolean isNamedBed() {
    return namedBed;
  }

  /** Whether whole numbers in a fourth and last column can only be names. */
  boolean rulesOutGraph() {
    String fourth = names.size() > 3 ? names.get(3) : "";
    return fourth.matches("name|id")
        || (namedBed && !mentionsGraph && !VALUE.matcher(fourth).matches());
  }

  void requireBed(List<List<String>> firstRows, Predicate<String> isContig) {
    if (names.isEmpty()) {
      return;
    }
    if (haveRowNames(firstRows, isContig)) {
      throw new Refusal(
          "the rows have a cell more than the header, so the first may be a row's name or number."
              + " Save the table without them, as row.names=FALSE does in R and index=False in"
              + " pandas. If it is the contig, give the track the option format=bed.");
    }
    if (names.stream().anyMatch(ONE_BASED.asMatchPredicate())
        || (names.size() > 4 && ONE_BASED.matcher(names.get(3) + " " + names.get(4)).matches())
        || BIOMART.matcher(names.get(0) + "\t" + names.get(1)).matches()
        || countsBothEnds(firstRows.getFirst())) {
      throw new Refusal(
          "the header shows a table that counts from 1, but BED counts from 0. Subtract 1 from"
              + " each start if that is not done, and then give the track the option format=bed.");
    }
    // A strand further on is another feature's, if the rows have their own.
    boolean stranded =
        namesStrands()
            || firstRows.stream().anyMatch(row -> row.size() > 5 && row.get(5).matches("[-+]"));
    for (int column = 3; column < names.size(); column++) {
      boolean matters = column < 6 || (!stranded && names.get(column).equals("strand"));
      if (matters && PLACES.getOrDefault(names.get(column), column) != column) {
        throw new Refusal(
            ("the header has %s in column %d, but BED goes on with name, score and strand. Put"
                    + " them in that order, or keep the rest as attributes with format=bed%d.")
                .formatted(Refusal.quote(names.get(column)), column + 1, Math.min(column, 5)));
      }
    }
  }

  /** The sample may lack some of the rows' contigs, or all of the first rows'. */
  private boolean haveRowNames(List<List<String>> rows, Predicate<String> isContig) {
    long numbers = rows.stream().map(List::getFirst).filter(Fields::isDigits).distinct().count();
    boolean numbered = numbers > 2 && numbers == rows.size();
    return rows.stream().allMatch(this::mayFollowRowName)
        && (numbered || rows.stream().anyMatch(row -> isContig.test(row.get(1))));
  }

  private boolean mayFollowRowName(List<String> row) {
    return row.size() > names.size()
        && Fields.isDigits(row.get(2))
        && Fields.isDigits(row.get(3))
        && Fields.position("start", row.get(2)) <= Fields.position("end", row.get(3));
  }

  private boolean countsBothEnds(List<String> row) {
    int column = Math.max(names.indexOf("length"), names.indexOf("width"));
    return column > 2
        && column < row.size()
        && Fields.isDigits(row.get(column))
        && Fields.position("length", row.get(column))
            == Fields.position("end", row.get(2)) - Fields.position("start", row.get(1)) + 1;
  }
}
