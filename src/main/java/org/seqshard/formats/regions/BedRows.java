package org.seqshard.formats.regions;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** Parses the rows of one BED, bedGraph, narrowPeak or broadPeak file. */
final class BedRows implements RowParser {
  private static final int PEAK_WIDTH = 10;
  private static final List<String> PEAK_COLUMNS =
      List.of("signalValue", "pValue", "qValue", "peak");
  private static final List<String> BED12_COLUMNS =
      List.of("thickStart", "thickEnd", "itemRgb", "blockCount", "blockSizes", "blockStarts");
  private static final Pattern NO_VALUE = Pattern.compile("(?i)\\.|na|nan|-?inf");
  private static final Pattern BLOCKS = Pattern.compile("[0-9,]++");
  private static final Pattern OTHER_STRANDS =
      Pattern.compile(
          "(?i)[-+]?1(\\.0)?|pos|neg|[fr\u2212\u2013]|plus|minus|fwd|rev|forward|reverse|(anti)?sense");
  private static final Pattern UNKNOWN_STRAND =
      Pattern.compile("(?i)0(\\.0)?|u|n/?a|nan|null|none|unknown|both");

  private final RegionFormat format;
  private final BedLayout layout;
  private final int ownColumns;
  private final List<String> laterNames;
  private final boolean stranded;
  private final int width;
  private final boolean peaks;

  /** The places of the name and score in which the first rows have only strands. */
  private final int[] strandsOutOfPlace;

  private boolean mayBeStranded;
  private boolean mayBeGraph;
  private int leastWidth;
  private int mostWidth = Integer.MAX_VALUE;

  /**
   * Learns the file's layout from its first rows.
   *
   * @param header null if anything has named the format
   */
  BedRows(RegionFormat format, BedLayout layout, @Nullable BedHeader header) {
    this.format = format;
    this.layout = layout;
    this.ownColumns = format.bedColumns();
    List<List<String>> rows = layout.firstRows();
    this.width = rows.getFirst().size();
    this.peaks = isPeak(rows.getFirst());
    this.laterNames =
        format == RegionFormat.NARROW_PEAK || format == RegionFormat.BROAD_PEAK
            ? PEAK_COLUMNS
            : ownColumns == 6 && rows.stream().allMatch(BedRows::isBed12)
                ? BED12_COLUMNS
                : List.of();
    List<String> sixth = rows.stream().map(row -> cell(row, 5)).toList();
    this.stranded =
        ownColumns == 6
            && (sixth.contains("+")
                || sixth.contains("-")
                || sixth.stream().allMatch(cell -> looksLikeStrand(cell) && !cell.equals("1.0"))
                || (header != null
                    && header.namesStrands()
                    && sixth.stream()
                        .anyMatch(
                            cell -> !isStrand(cell) && !UNKNOWN_STRAND.matcher(cell).matches())));
    this.mayBeStranded = sixth.stream().allMatch(BedRows::mayBeStrand);
    this.strandsOutOfPlace =
        header == null || sixth.contains("+") || sixth.contains("-")
            ? new int[0]
            : IntStream.of(3, 4).filter(column -> holdsStrands(rows, column)).toArray();
    if (header != null
        && rows.stream().allMatch(BedRows::hasValue)
        && rows.stream().anyMatch(row -> Fields.number(row.get(3)) != null)) {
      mayBeGraph = true;
      if (!header.rulesOutGraph()) {
        throw undeclaredGraph();
      }
    }
  }

  private static boolean holdsStrands(List<List<String>> rows, int column) {
    List<String> cells = rows.stream().map(row -> cell(row, column)).toList();
    return cells.stream().allMatch(BedRows::isStrand)
        && (cells.contains("+") || cells.contains("-") || cells.contains("*"));
  }

  private static boolean hasValue(List<String> row) {
    return Cells.filled(row) == 4
        && (Fields.number(row.get(3)) != null || NO_VALUE.matcher(row.get(3)).matches());
  }

  private static Refusal undeclaredGraph() {
    return new Refusal(
        "column 4 holds numbers, which may be names or values. Give the track the option"
            + " format=bed or format=bedGraph.");
  }

  @Override
  public Row parse(String line) {
    List<String> cells = layout.cells(line);
    if (cells.size() < 3) {
      throw new Refusal(
          "a BED row needs a contig, a start and an end between tabs or spaces, but this is %s."
              .formatted(Refusal.quote(line)));
    }
    long start = Fields.signedPosition("start", cells.get(1));
    long end = Fields.signedPosition("end", cells.get(2));
    requireWidth(cells);
    requireStrandInPlace(cells);
    mayBeGraph = mayBeGraph && hasValue(cells);
    if (mayBeGraph && !Fields.isDigits(cells.get(3)) && Fields.number(cells.get(3)) != null) {
      throw undeclaredGraph();
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    boolean graph = format == RegionFormat.BED_GRAPH;
    int scoreColumn = graph ? 3 : 4;
    Double score =
        scoreColumn < ownColumns
            ? Fields.score(cell(cells, scoreColumn), graph ? "column4" : "column5", attributes)
            : null;
    String strand = ownColumns == 6 ? cell(cells, 5) : ".";
    if (!isStrand(strand)) {
      mayBeStranded = mayBeStranded && mayBeStrand(strand);
      // Ones and zeros alone are more likely counts.
      if (stranded
          || (mayBeStranded
              && OTHER_STRANDS.matcher(strand).matches()
              && !strand.startsWith("1"))) {
        throw new Refusal(
            "strand %s is not +, - or a dot. If column 6 is no strand, give the option format=bed5."
                .formatted(Refusal.quote(strand)));
      }
      Fields.keep(attributes, "column6", strand);
    }
    for (int i = ownColumns; i < cells.size(); i++) {
      int later = i - ownColumns;
      String key = later < laterNames.size() ? laterNames.get(later) : "column" + (i + 1);
      Fields.keep(attributes, key, cells.get(i));
    }
    String name = ownColumns > 3 && !graph ? Fields.optional(cell(cells, 3)) : null;
    return new Row(cells.get(0), start, end, Strand.of(strand), name, score, null, attributes);
  }

  @Override
  public String plain(String line) {
    return String.join("\t", layout.cells(line));
  }

  /**
   * Another width means a cut row, or two rows on a line. Stray tabs at the end do not count, nor
   * do the further numbers that some tools give to some peaks.
   */
  private void requireWidth(List<String> cells) {
    leastWidth = Math.max(leastWidth, Cells.filled(cells));
    mostWidth = Math.min(mostWidth, cells.size());
    if (leastWidth > mostWidth && !(peaks && isPeak(cells))) {
      throw new Refusal(
          "the row has %d columns, but the first has %d. Is a row cut short, or joined to the next?"
              .formatted(cells.size(), width));
    }
  }

  /** Dashes alone may stand for missing values, and so may a star before a strand in its place. */
  private void requireStrandInPlace(List<String> cells) {
    for (int column : strandsOutOfPlace) {
      String cell = cell(cells, column);
      if (cell.equals("+") || (cell.equals("*") && !Fields.STRANDS.contains(cell(cells, 5)))) {
        throw new Refusal(
            ("column %d holds strands, but BED goes on with name, score and strand. Put them in"
                    + " that order, or load the rows without strands with format=bed. A table of"
                    + " GenomicRanges also counts from 1, so take 1 off its starts.")
                .formatted(column + 1));
      }
    }
  }

  private static boolean isPeak(List<String> cells) {
    return cells.size() >= PEAK_WIDTH
        && cells.stream().skip(6).allMatch(cell -> Fields.number(cell) != null);
  }

  private static boolean isBed12(List<String> row) {
    return (row.size() == 12 || row.size() - Collections.frequency(row, "") == 12)
        && Fields.isDigits(row.get(6))
        && Fields.isDigits(row.get(7))
        && Fields.isDigits(row.get(9))
        && BLOCKS.matcher(row.get(10)).matches()
        && BLOCKS.matcher(row.get(11)).matches();
  }

  private static boolean mayBeStrand(String cell) {
    return looksLikeStrand(cell) || UNKNOWN_STRAND.matcher(cell).matches();
  }

  private static boolean looksLikeStrand(String cell) {
    return isStrand(cell) || OTHER_STRANDS.matcher(cell).matches();
  }

  private static boolean isStrand(String cell) {
    return cell.isEmpty() || Fields.STRANDS.contains(cell);
  }

  private static String cell(List<String> cells, int column) {
    return column < cells.size() ? cells.get(column) : "";
  }
}
