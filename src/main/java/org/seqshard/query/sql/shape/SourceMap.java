package org.seqshard.query.sql.shape;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Map;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Leads from a shape back to what the user typed, so that errors point at the right place. */
public final class SourceMap {
  private final String sql;
  private final IntArrayList slotOffsets = new IntArrayList();

  /** From each of these offsets on, the shape and the query run in step. */
  private final IntArrayList shapeOffsets = IntArrayList.from(0);

  private final IntArrayList queryOffsets = IntArrayList.from(0);

  SourceMap(String sql) {
    this.sql = sql;
  }

  void align(int shapeOffset, int queryOffset) {
    shapeOffsets.add(shapeOffset);
    queryOffsets.add(queryOffset);
  }

  void addSlot(int queryOffset) {
    slotOffsets.add(queryOffset);
  }

  /** For the shape with so many characters put in at the offset. */
  SourceMap with(int shapeOffset, int characters) {
    var longer = new SourceMap(sql);
    longer.slotOffsets.addAll(slotOffsets);
    int next = stepAt(shapeOffset) + 1;
    for (int step = 0; step < shapeOffsets.size(); step++) {
      longer.align(shapeOffsets.get(step) + (step < next ? 0 : characters), queryOffsets.get(step));
      if (step + 1 == next) {
        longer.align(shapeOffset + characters, inQuery(shapeOffset));
      }
    }
    return longer;
  }

  /** An error at an offset in the shape's text. */
  public SeqshardException errorInShape(int shapeOffset, ErrorCode code, String message) {
    return errorAt(inQuery(shapeOffset), code, message);
  }

  private int inQuery(int shapeOffset) {
    int step = stepAt(shapeOffset);
    return queryOffsets.get(step) + shapeOffset - shapeOffsets.get(step);
  }

  private int stepAt(int shapeOffset) {
    int step = shapeOffsets.size() - 1;
    while (shapeOffsets.get(step) > shapeOffset) {
      step--;
    }
    return step;
  }

  /** The same error, pointing at the slot's literal if it has one. */
  public SeqshardException atSlot(int slot, SeqshardException error) {
    return slot < slotOffsets.size()
        ? errorAt(slotOffsets.get(slot), error.code(), error.getMessage())
        : error;
  }

  SeqshardException errorAt(int queryOffset, ErrorCode code, String message) {
    String before = sql.substring(0, Math.min(queryOffset, sql.length()));
    long line = 1 + before.chars().filter(c -> c == '\n').count();
    int column = 1 + before.codePointCount(before.lastIndexOf('\n') + 1, before.length());
    return new SeqshardException(
        code,
        "Line %d, column %d: %s".formatted(line, column, message),
        Map.of("line", line, "column", column),
        null);
  }
}
