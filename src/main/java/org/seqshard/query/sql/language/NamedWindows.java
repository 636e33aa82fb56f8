package org.seqshard.query.sql.language;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Writes named windows out where they are used. Calcite loses a frame that is added to one. */
final class NamedWindows {
  private final Map<String, SqlWindow> byName = new HashMap<>();

  private NamedWindows() {}

  static void writeOut(SqlNode query) {
    // An ORDER BY comes before its SELECT, whose windows it may use.
    for (SqlNode node : Trees.all(query).toList()) {
      SqlNode body = node instanceof SqlOrderBy order ? order.query : node;
      body = body instanceof SqlWith with ? with.body : body;
      if (body instanceof SqlSelect select && !select.getWindowList().isEmpty()) {
        new NamedWindows()
            .writeOut(select, node instanceof SqlOrderBy order ? order.orderList : null);
      }
    }
  }

  private void writeOut(SqlSelect select, @Nullable SqlNodeList order) {
    for (SqlNode declared : select.getWindowList()) {
      SqlWindow window = (SqlWindow) declared;
      if (byName.put(String.valueOf(window.getDeclName()), whole(window)) != null) {
        throw new Mistake(window, "Two windows have this name.");
      }
    }
    select.getWindowList().clear();
    List<SqlNode> parts =
        Stream.of(select.getSelectList(), select.getQualify(), order).flatMap(Trees::own).toList();
    for (SqlNode part : parts) {
      if (part instanceof SqlCall over && over.getKind() == SqlKind.OVER) {
        over.setOperand(
            1,
            over.operand(1) instanceof SqlIdentifier name ? named(name) : whole(over.operand(1)));
      }
    }
  }

  private SqlWindow named(SqlIdentifier name) {
    SqlWindow window = byName.get(name.toString());
    if (window == null) {
      throw new Mistake(name, "No window before this is called \"%s\".".formatted(name));
    }
    return window;
  }

  private SqlWindow whole(SqlWindow window) {
    SqlIdentifier name = window.getRefName();
    SqlWindow base = name == null ? window : named(name);
    if (name != null
        && (!window.getPartitionList().isEmpty()
            || (!window.getOrderList().isEmpty() && !base.getOrderList().isEmpty())
            || base.getLowerBound() != null
            || base.getUpperBound() != null)) {
      throw new Mistake(
          name,
          "A window can add only ORDER BY and a frame to a named one that lacks them. Write it out, or write OVER %s."
              .formatted(name));
    }
    SqlParserPos position = window.getParserPosition();
    return SqlWindow.create(
        null,
        null,
        base.getPartitionList(),
        (window.getOrderList().isEmpty() ? base : window).getOrderList(),
        SqlLiteral.createBoolean(window.isRows(), position),
        window.getLowerBound(),
        window.getUpperBound(),
        null,
        window.getExclude(),
        position);
  }
}
