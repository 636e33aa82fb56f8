package org.seqshard.query.sql.language;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/** Walks over the parts of a parsed query. */
final class Trees {
  private Trees() {}

  static List<SqlNode> parts(@Nullable SqlNode node) {
    List<@Nullable SqlNode> parts =
        switch (node) {
          case SqlNodeList list -> list.getList();
          case SqlCall call -> call.getOperandList();
          case null, default -> List.of();
        };
    return parts.stream().filter(Objects::nonNull).toList();
  }

  /** The node and all below it, subqueries included, parents first. */
  static Stream<SqlNode> all(@Nullable SqlNode node) {
    return Stream.ofNullable(node)
        .flatMap(
            root ->
                Streams.stream(Traverser.<SqlNode>forTree(Trees::parts).depthFirstPreOrder(root)));
  }

  /** The same, without what lies within a subquery. */
  static Stream<SqlNode> own(@Nullable SqlNode node) {
    var own = Traverser.<SqlNode>forTree(part -> part.isA(SqlKind.QUERY) ? List.of() : parts(part));
    return Stream.ofNullable(node).flatMap(root -> Streams.stream(own.depthFirstPreOrder(root)));
  }

  /** Calcite keeps scopes and types by a node's identity, so no node may stand in two places. */
  static SqlNode copy(SqlNode node) {
    return Objects.requireNonNull(
        node.accept(
            new SqlShuttle() {
              @Override
              public SqlNode visit(SqlIdentifier name) {
                return SqlNode.clone(name);
              }

              @Override
              public SqlNode visit(SqlCall call) {
                var copier = new CallCopyingArgHandler(call, true);
                call.getOperator().acceptCall(this, call, false, copier);
                return copier.result();
              }
            }));
  }
}
