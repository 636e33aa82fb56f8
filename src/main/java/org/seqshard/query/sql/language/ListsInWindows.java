package org.seqshard.query.sql.language;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/**
 * Writes an IN list as ORs where it stands in an aggregate that a window reads. Calcite converts
 * the lists of aggregates beforehand, and overlooks those.
 */
final class ListsInWindows extends SqlShuttle {
  private enum Place {
    OUTSIDE,
    IN_WINDOW,
    IN_ITS_AGGREGATE
  }

  private final Place place;

  private ListsInWindows(Place place) {
    this.place = place;
  }

  /** The value before each such IN is shared among the comparisons. */
  static SqlNode writtenOut(SqlNode query) {
    return Objects.requireNonNull(query.accept(new ListsInWindows(Place.OUTSIDE)));
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (call.isA(SqlKind.QUERY)) {
      return new ListsInWindows(Place.OUTSIDE).inOperands(call);
    }
    if (call.getKind() == SqlKind.OVER) {
      var inWindow = new ListsInWindows(Place.IN_WINDOW);
      call.setOperand(
          0,
          call.operand(0) instanceof SqlCall function
              ? inWindow.inOperands(function)
              : call.operand(0));
      call.setOperand(1, call.operand(1).accept(inWindow));
      return call;
    }
    if (place == Place.IN_WINDOW && Operators.isAggregate(call)) {
      return new ListsInWindows(Place.IN_ITS_AGGREGATE).inOperands(call);
    }
    SqlCall visited = inOperands(call);
    // A list that the shape has lifted is one hole, and becomes a plain call.
    if (place != Place.IN_ITS_AGGREGATE
        || !visited.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN))
        || !(visited.operand(1) instanceof SqlNodeList list)
        || list.getFirst() instanceof SqlDynamicParam) {
      return visited;
    }
    SqlParserPos at = call.getParserPosition();
    SqlNode any = equalsAny(at, visited.operand(0), list);
    return call.getKind() == SqlKind.IN ? any : SqlStdOperatorTable.NOT.createCall(at, any);
  }

  private SqlCall inOperands(SqlCall call) {
    return (SqlCall) Objects.requireNonNull(super.visit(call));
  }

  /** By halves, so that a long list makes no deep tree. */
  private static SqlNode equalsAny(SqlParserPos at, SqlNode value, List<SqlNode> list) {
    int half = list.size() / 2;
    return half == 0
        ? SqlStdOperatorTable.EQUALS.createCall(at, value, list.getFirst())
        : SqlStdOperatorTable.OR.createCall(
            at,
            equalsAny(at, value, list.subList(0, half)),
            equalsAny(at, value, list.subList(half, list.size())));
  }
}
