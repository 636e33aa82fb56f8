package org.seqshard.query.sql.language;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.plan.ConventionTraitDef;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.volcano.VolcanoPlanner;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.query.sql.shape.Shape;

/** Parses and validates a shape, and converts it to operators. */
public final class Frontend {
  private static final String EXPLAIN = "explain ";

  /** Babel's parser, unlike the core one, takes {@code matches} and most keywords as names. */
  private static final SqlParser.Config PARSER =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withUnquotedCasing(Casing.TO_LOWER)
          .withConformance(new Dialect());

  /** What is done only to a query that has failed without it. */
  private enum Retry {
    COMMAS_BELOW_USING,
    COMMAS_BELOW_ON,
    INNER_NAMES
  }

  private Frontend() {}

  /** The checkpoint is run often, also by all that later works on the operators, and may throw. */
  public static Statement analyze(
      Shape shape, Supplier<RelMetadataQuery> metadata, Runnable checkpoint) {
    return analyze(shape, metadata, checkpoint, EnumSet.noneOf(Retry.class));
  }

  private static Statement analyze(
      Shape shape, Supplier<RelMetadataQuery> metadata, Runnable checkpoint, Set<Retry> retries) {
    String text = shape.form().text();
    // Blanked rather than parsed: the standard's spelling is EXPLAIN PLAN FOR.
    boolean explain = text.stripLeading().regionMatches(true, 0, EXPLAIN, 0, EXPLAIN.length());
    int from = explain ? text.length() - text.stripLeading().length() + EXPLAIN.length() : 0;
    RelOptCluster cluster = newCluster(metadata, checkpoint);
    var errors = new ErrorReport(shape, cluster);
    CalciteCatalogReader tables = Tables.reader(cluster);
    var validator = new Validator(tables);
    try {
      SqlNode parsed =
          SqlParser.create(" ".repeat(from) + text.substring(from), PARSER).parseStmt();
      // The parser shares the value of a CASE among its branches, and windows are shared next.
      SizeLimit.check(parsed);
      NamedWindows.writeOut(parsed);
      AllowList.check(parsed);
      errors.refuseNullTestsAsAliases(parsed);
      if (retries.contains(Retry.INNER_NAMES)) {
        InnerNames.makeDistinct(parsed);
      }
      parsed = ListsInWindows.writtenOut(parsed);
      SizeLimit.check(parsed);
      SqlNode plain =
          Desugar.of(
              Trees.copy(
                  Precedence.mended(
                      parsed,
                      retries.contains(Retry.COMMAS_BELOW_USING),
                      retries.contains(Retry.COMMAS_BELOW_ON))),
              shape.form().holes());
      SqlNode query = validator.validate(OuterTotals.moved(plain));
      MixedValues.check(validator, query);
      var converter = new Converter(validator, tables, cluster);
      RelRoot root = converter.convert(query);
      return new Statement(explain, root.project(), converter.selects(), headings(root));
    } catch (SqlParseException e) {
      Shape mended = shape.mendedAt(errors.offsetOf(e));
      if (mended != null) {
        checkpoint.run();
        return analyze(mended, metadata, checkpoint, retries);
      }
      throw errors.of(e);
    } catch (CalciteContextException e) {
      if (errors.mayBeOfHiddenTable(e) && retries.add(Retry.INNER_NAMES)) {
        return analyze(shape, metadata, checkpoint, retries);
      }
      throw errors.of(e);
    } catch (Mistake e) {
      if ((validator.metAmbiguousUsing() && retries.add(Retry.COMMAS_BELOW_USING))
          || (validator.metSharedNameInOn() && retries.add(Retry.COMMAS_BELOW_ON))) {
        return analyze(shape, metadata, checkpoint, retries);
      }
      throw errors.of(e);
    }
  }

  /** The planner never runs. It only gives operators a calling convention to compile by. */
  private static RelOptCluster newCluster(
      Supplier<RelMetadataQuery> metadata, Runnable checkpoint) {
    var planner = new VolcanoPlanner();
    planner.addRelTraitDef(ConventionTraitDef.INSTANCE);
    RelOptCluster cluster =
        RelOptCluster.create(planner, new CallBuilder(new TypeFactory(checkpoint)));
    cluster.setMetadataQuerySupplier(metadata);
    return cluster;
  }

  /** Names are made distinct, for the sake of JSON objects and data frames. */
  private static List<Heading> headings(RelRoot root) {
    List<Heading> headings = new ArrayList<>();
    var names = new DistinctNames(root.validatedRowType.getFieldNames());
    for (RelDataTypeField field : root.validatedRowType.getFieldList()) {
      String name =
          SqlUtil.isGeneratedAlias(field.getName())
              ? names.ofMadeUp("column" + (field.getIndex() + 1))
              : names.ofGiven(field.getName());
      ColumnType type =
          Types.columnType(field.getType())
              .orElseThrow(
                  () ->
                      new SeqshardException(
                          ErrorCode.BAD_QUERY,
                          "The column \"" + name + "\" must be a single value."));
      headings.add(new Heading(name, type));
    }
    return headings;
  }
}
