package org.seqshard.formats.output;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;

/**
 * Where a result holds each field of BED6; -1 for one that it lacks.
 *
 * @param locus used only if chrom, start or end is lacking, and -1 otherwise
 * @param name the columns whose values, joined by bars, make the name
 */
record BedColumns(
    int chrom, int start, int end, int locus, List<Integer> name, int score, int strand) {

  private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.INTEGER, ColumnType.REAL);

  static BedColumns of(List<Heading> headings) {
    int chrom = headings.indexOf(new Heading("chrom", ColumnType.TEXT));
    int start = headings.indexOf(new Heading("chrom_start", ColumnType.INTEGER));
    int end = headings.indexOf(new Heading("chrom_end", ColumnType.INTEGER));
    int strand = headings.indexOf(new Heading("strand", ColumnType.TEXT));
    int locus = -1;
    if (chrom < 0 || start < 0 || end < 0) {
      locus = headings.stream().map(Heading::type).toList().indexOf(ColumnType.LOCUS);
      if (locus < 0) {
        throw new SeqshardException(
            ErrorCode.BAD_QUERY,
            "BED needs a position. Select chrom, chrom_start and chrom_end, or locus.");
      }
    }
    List<String> names = headings.stream().map(Heading::name).toList();
    int score = names.indexOf(names.contains("score") ? "score" : "mismatches");
    if (score >= 0 && !NUMBERS.contains(headings.get(score).type())) {
      score = -1;
    }
    List<Integer> placed = List.of(chrom, start, end, strand, score);
    List<Integer> name =
        names.contains("name")
            ? List.of(names.indexOf("name"))
            : IntStream.range(0, names.size())
                .filter(i -> !placed.contains(i) && headings.get(i).type() != ColumnType.LOCUS)
                .boxed()
                .toList();
    return new BedColumns(chrom, start, end, locus, name, score, strand);
  }
}
