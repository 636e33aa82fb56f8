package org.seqshard.formats.output;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;

/**
 * Where a result holds each field of BED6; -1 for one that it lacks.
 *
 * @param locus gives whichever of chrom, start and end has no column
 * @param ownLocus a column of the name that is left out where it only repeats the position
 * @param name the columns whose values, joined by bars, make the name
 * @param rawScore whether the score is written as it is, and not as BED allows
 */
record BedColumns(
    int chrom,
    int start,
    int end,
    int locus,
    int ownLocus,
    List<Integer> name,
    int score,
    boolean rawScore,
    int strand) {

  private static final String RAW_SCORE = "raw_score";
  private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.INTEGER, ColumnType.REAL);

  static BedColumns of(List<Heading> headings) {
    int chrom = place(headings, "chrom", ColumnType.TEXT);
    int start = place(headings, "chrom_start", ColumnType.INTEGER);
    int end = place(headings, "chrom_end", ColumnType.INTEGER);
    int strand = headings.indexOf(new Heading("strand", ColumnType.TEXT));
    boolean spelledOut = chrom >= 0 && start >= 0 && end >= 0;
    int locus =
        spelledOut ? -1 : headings.stream().map(Heading::type).toList().indexOf(ColumnType.LOCUS);
    int ownLocus = spelledOut ? headings.indexOf(new Heading("locus", ColumnType.LOCUS)) : -1;
    if (locus < 0 && !spelledOut) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "BED needs a position. Select chrom, chrom_start and chrom_end, or locus.");
    }
    List<String> names = headings.stream().map(Heading::name).toList();
    int score =
        Stream.of(RAW_SCORE, "score", "mismatches")
            .map(names::indexOf)
            .filter(i -> i >= 0 && NUMBERS.contains(headings.get(i).type()))
            .findFirst()
            .orElse(-1);
    List<Integer> placed = List.of(chrom, start, end, locus, strand, score);
    List<Integer> name =
        IntStream.range(0, names.size()).filter(i -> !placed.contains(i)).boxed().toList();
    boolean raw = score >= 0 && names.get(score).equals(RAW_SCORE);
    return new BedColumns(chrom, start, end, locus, ownLocus, name, score, raw, strand);
  }

  private static int place(List<Heading> headings, String name, ColumnType type) {
    int column = headings.stream().map(Heading::name).toList().indexOf(name);
    if (column >= 0 && headings.get(column).type() != type) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "BED needs %s as %s. Cast it, or give it another name."
              .formatted(name, type.name().toLowerCase(Locale.ROOT)));
    }
    return column;
  }
}
