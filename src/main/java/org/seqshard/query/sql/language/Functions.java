package org.seqshard.query.sql.language;

import static org.seqshard.common.columns.ColumnType.BOOLEAN;
import static org.seqshard.common.columns.ColumnType.INTEGER;
import static org.seqshard.common.columns.ColumnType.LOCUS;
import static org.seqshard.common.columns.ColumnType.TEXT;

import java.util.List;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeTransforms;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.language.Function.Signature;
import org.seqshard.query.sql.scan.Types;

/**
 * The functions that seqshard adds to SQL. {@link Desugar} puts the strands of a call's loci after
 * its 'same' or 'opposite'. Names that start with a dollar sign are for the planner alone.
 */
public final class Functions {
  private static final String STRANDS = " Add 'same' or 'opposite' last to compare strands.";

  public static final SqlFunction TAGGED =
      strict("tagged", BOOLEAN, "TT+", "Write tagged(sample, 'tag', ...).");
  public static final SqlFunction INSIDE = pairOrTrack("inside");
  public static final SqlFunction OVERLAPPING = pairOrTrack("overlapping");
  public static final SqlFunction NEAR =
      predicate(
          "near",
          "LTI(TT)?|LLI(TTT)?",
          "Write near(locus, 'track', bases) or near(a.locus, b.locus, bases)." + STRANDS);
  public static final SqlFunction DISTANCE =
      nullable(
          "distance",
          INTEGER,
          "LT(TT)?|LL",
          "Write distance(locus, 'track') or distance(a.locus, b.locus).");
  public static final SqlFunction NEAREST =
      nullable("nearest", LOCUS, "LT(TT)?", "Write nearest(locus, 'track')." + STRANDS);
  public static final SqlFunction NEAREST_NAME =
      nullable("nearest_name", TEXT, "LT(TT)?", "Write nearest_name(locus, 'track')." + STRANDS);
  public static final SqlFunction OVERLAP_LENGTH =
      strict("overlap_length", INTEGER, "LL", "Write overlap_length(a.locus, b.locus).");
  public static final SqlFunction SEQUENCE_AT =
      strict(
          "sequence_at",
          TEXT,
          "L(II)?",
          "Write sequence_at(locus) or sequence_at(locus, bases_before, bases_after).");
  public static final SqlFunction REVCOMP = strict("revcomp", TEXT, "T", "Write revcomp(text).");

  /** {@link Desugar} gives these two a value and a fraction. */
  public static final SqlAggFunction MEDIAN = statistic("median", "Write median(number).");

  public static final SqlAggFunction PERCENTILE_CONT =
      statistic(
          "percentile_cont",
          "Write percentile_cont(0.9) WITHIN GROUP (ORDER BY number), with a fraction from 0 to 1.");
  public static final SqlAggFunction CORR = statistic("corr", "Write corr(number, number).");
  public static final SqlAggFunction COVERED_BASES =
      SqlBasicAggFunction.create(
          "covered_bases",
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.BIGINT,
          new Signature("L", "Write covered_bases(locus)."));

  /** The sum of doubles that each stand for as many rows as the second operand says. */
  public static final SqlAggFunction WEIGHTED_SUM =
      SqlBasicAggFunction.create(
          "$weighted_sum",
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.AGG_SUM,
          OperandTypes.NUMERIC_NUMERIC);

  /** Calcite's own takes no doubles, and gives its result the divisor's type. */
  public static final SqlFunction MOD = remainder("mod");

  /** The same, written as a percent sign. */
  public static final SqlFunction REMAINDER = remainder("$mod");

  /** Whether the first operand is in the set that the second, a slot, holds. */
  public static final SqlFunction IN_SET =
      strict(
          "$in", BOOLEAN, "TT|[IR]I", "The values of this IN list are not of its column's type.");

  /** The sequence of a match, and the letters that must lie beside it. Only a scan can tell. */
  public static final SqlFunction PAM3 = strict("$pam", BOOLEAN, "TT", "Write pam = 'NGG'.");

  public static final SqlFunction PAM5 = strict("$pam5", BOOLEAN, "TT", "Write pam5 = 'TTTV'.");

  /**
   * The track's name, or null if the locus's sample lacks that track. With it for an operand, a
   * predicate is still null only where an operand is, which Calcite needs to see through outer
   * joins.
   */
  public static final SqlFunction HELD_TRACK = nullable("$held_track", TEXT, "LT", "");

  /** A key that two loci share if they have the same sample and chrom. */
  public static final SqlFunction CONTIG = strict("$contig", TEXT, "L", "");

  /** True of a count of 0 or 1, and an error for more: the rows of a scalar subquery. */
  public static final SqlFunction AT_MOST_ONE = strict("$at_most_one", BOOLEAN, "I", "");

  /** Whether a condition is true, or null if working it out fails. */
  public static final SqlFunction TRY = nullable("$try", BOOLEAN, "", "");

  /** What goes wrong in working the operand out, as a text; null if nothing does. */
  public static final SqlFunction FAILURE = nullable("$failure", TEXT, "", "");

  /** Throws such a failure, and is null if there is none. */
  public static final SqlFunction RAISE = nullable("$raise", BOOLEAN, "", "");

  /** The operand, or any value of its type if working it out fails. */
  public static final SqlFunction OR_ANYTHING =
      new Function("$or_anything", ReturnTypes.ARG0, false, new Signature("", ""));

  /** A cast that can fail, and how the query names its value; empty to give null instead. */
  public static final SqlFunction CHECKED_CAST = nullable("$cast", TEXT, "", "");

  /**
   * Stands in a subquery for the aggregate that {@link OuterTotals} has given this number. It is no
   * constant.
   */
  static final SqlFunction OUTER_TOTAL =
      SqlBasicFunction.create(
              "$outer_total", ReturnTypes.BIGINT_FORCE_NULLABLE, OperandTypes.INTEGER)
          .withDeterministic(false);

  /** Always true. It has an outer query work out an aggregate, the second operand. */
  static final SqlFunction KEPT_TOTAL =
      new Function("$kept_total", ReturnTypes.BOOLEAN, false, new Signature("I.", ""));

  /** The value in a slot, while the query is validated. */
  static final SqlFunction TEXT_SLOT = strict("$text", TEXT, "I", "");

  static final SqlFunction INTEGER_SLOT = strict("$integer", INTEGER, "I", "");

  static final List<SqlOperator> PUBLIC =
      List.of(
          TAGGED,
          INSIDE,
          OVERLAPPING,
          NEAR,
          DISTANCE,
          NEAREST,
          NEAREST_NAME,
          OVERLAP_LENGTH,
          SEQUENCE_AT,
          REVCOMP,
          MEDIAN,
          PERCENTILE_CONT,
          CORR,
          COVERED_BASES);
  static final List<SqlOperator> INTERNAL =
      List.of(MOD, REMAINDER, IN_SET, PAM3, PAM5, TEXT_SLOT, INTEGER_SLOT, OUTER_TOTAL, KEPT_TOTAL);

  private Functions() {}

  private static SqlFunction remainder(String name) {
    return SqlBasicFunction.create(
        name,
        ReturnTypes.LEAST_RESTRICTIVE.andThen(SqlTypeTransforms.TO_NULLABLE),
        OperandTypes.NUMERIC_NUMERIC);
  }

  private static SqlFunction pairOrTrack(String name) {
    String usage = "Write %1$s(locus, 'track') or %1$s(a.locus, b.locus).".formatted(name);
    return predicate(name, "LT(TT)?|LL(TTT)?", usage + STRANDS);
  }

  /** Of a track it can be null, because {@link Converter} gives it {@link #HELD_TRACK}. */
  private static SqlFunction predicate(String name, String operands, String usage) {
    SqlReturnTypeInference result =
        returns(BOOLEAN)
            .andThen(
                (call, type) ->
                    Types.isText(call.getOperandType(1))
                        ? SqlTypeTransforms.FORCE_NULLABLE.transformType(call, type)
                        : SqlTypeTransforms.TO_NULLABLE.transformType(call, type));
    return new Function(name, result, true, new Signature(operands, usage));
  }

  private static SqlAggFunction statistic(String name, String usage) {
    return SqlBasicAggFunction.create(
        name,
        SqlKind.OTHER_FUNCTION,
        ReturnTypes.DOUBLE_FORCE_NULLABLE,
        new Signature("[IR][IR]", usage));
  }

  private static SqlFunction strict(String name, ColumnType result, String operands, String usage) {
    return new Function(
        name,
        returns(result).andThen(SqlTypeTransforms.TO_NULLABLE),
        true,
        new Signature(operands, usage));
  }

  private static SqlFunction nullable(
      String name, ColumnType result, String operands, String usage) {
    return new Function(
        name,
        returns(result).andThen(SqlTypeTransforms.FORCE_NULLABLE),
        false,
        new Signature(operands, usage));
  }

  private static SqlReturnTypeInference returns(ColumnType type) {
    return call -> Types.of(type, call.getTypeFactory());
  }
}
