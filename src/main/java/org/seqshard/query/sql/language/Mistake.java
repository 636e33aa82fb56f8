package org.seqshard.query.sql.language;

import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** A user's mistake at a place in a shape, which is yet to be traced back to the query. */
final class Mistake extends SeqshardException {
  private static final long serialVersionUID = 1;

  private final SqlParserPos position;

  Mistake(SqlNode node, String message) {
    this(node, ErrorCode.BAD_QUERY, message);
  }

  Mistake(SqlNode node, ErrorCode code, String message) {
    super(code, message);
    this.position = node.getParserPosition();
  }

  SqlParserPos position() {
    return position;
  }
}
