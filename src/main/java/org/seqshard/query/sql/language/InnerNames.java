package org.seqshard.query.sql.language;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/**
 * Renames the tables that have the name of a table of an enclosing query. Calcite puts a table's
 * name before each column, and would then look for an outer column in the inner table.
 */
final class InnerNames {
  private final DistinctNames names;

  private InnerNames(SqlNode query) {
    names =
        new DistinctNames(
            Trees.all(query)
                .flatMap(
                    part -> part instanceof SqlIdentifier name ? name.names.stream() : Stream.of())
                .toList());
  }

  /** Changes the parsed query in place. */
  static void makeDistinct(SqlNode query) {
    new InnerNames(query).below(query, Set.of());
  }

  /** The innermost first, so that all uses of a name that are left mean the next table out. */
  private void below(SqlNode node, Set<String> outer) {
    List<SqlNode> clauses = new ArrayList<>();
    SqlNode query = node;
    while (query instanceof SqlOrderBy || query instanceof SqlWith) {
      if (query instanceof SqlOrderBy sorted) {
        clauses.add(sorted.orderList);
        query = sorted.query;
      } else {
        below(((SqlWith) query).withList, outer);
        query = ((SqlWith) query).body;
      }
    }
    clauses.addAll(Trees.parts(query));
    SqlNode from = query instanceof SqlSelect select ? select.getFrom() : null;
    if (from == null) {
      clauses.forEach(clause -> below(clause, outer));
      return;
    }
    Set<String> known = Sets.union(outer, Set.copyOf(tablesOf(from)));
    clauses.forEach(clause -> below(clause, known));
    clauses.remove(from);
    for (String name : tablesOf(from)) {
      if (outer.contains(name) && Collections.frequency(tablesOf(from), name) == 1) {
        String other = names.ofMadeUp(name);
        Stream.concat(clauses.stream(), seeing(name, from))
            .flatMap(clause -> uses(clause, name))
            .forEach(use -> use.setNames(use.setName(0, other).names, null));
        from = renamed(from, name, other);
        ((SqlSelect) query).setFrom(from);
      }
    }
  }

  private static List<String> tablesOf(SqlNode from) {
    return from instanceof SqlJoin join
        ? Stream.concat(tablesOf(join.getLeft()).stream(), tablesOf(join.getRight()).stream())
            .toList()
        : Stream.ofNullable(SqlValidatorUtil.alias(from)).toList();
  }

  /** The parts of a FROM that see its table of that name. In the others it means an outer one. */
  private static Stream<SqlNode> seeing(String name, SqlNode from) {
    if (!(from instanceof SqlJoin join && tablesOf(join).contains(name))) {
      return Stream.of();
    }
    return Streams.concat(
        Stream.ofNullable(join.getCondition()),
        seeing(name, join.getLeft()),
        tablesOf(join.getLeft()).contains(name)
            ? laterals(join.getRight())
            : seeing(name, join.getRight()));
  }

  private static Stream<SqlNode> laterals(SqlNode from) {
    return from instanceof SqlJoin join
        ? Stream.concat(laterals(join.getLeft()), laterals(join.getRight()))
        : Stream.of(from)
            .filter(table -> SqlUtil.stripAs(table).isA(Set.of(SqlKind.LATERAL, SqlKind.UNNEST)));
  }

  private static Stream<SqlIdentifier> uses(SqlNode clause, String table) {
    return Trees.all(clause)
        .flatMap(part -> part instanceof SqlIdentifier name ? Stream.of(name) : Stream.of())
        .filter(name -> name.names.size() > 1 && name.names.getFirst().equals(table));
  }

  private static SqlNode renamed(SqlNode from, String name, String other) {
    if (from instanceof SqlJoin join) {
      join.setLeft(renamed(join.getLeft(), name, other));
      join.setRight(renamed(join.getRight(), name, other));
    } else if (name.equals(SqlValidatorUtil.alias(from))) {
      if (!(from instanceof SqlCall named)) {
        return SqlValidatorUtil.addAlias(from, other);
      }
      named.setOperand(1, new SqlIdentifier(other, named.operand(1).getParserPosition()));
    }
    return from;
  }
}
