package org.seqshard.query.sql.shape;

import java.util.List;

/**
 * A query with some literals lifted out. Queries of equal form share one plan.
 *
 * @param values by slot: a String, a Long, or a Set of either. Equal values share a slot, so that
 *     an expression repeated in GROUP BY is still the same expression.
 */
public record Shape(Form form, List<Object> values, SourceMap source) {
  /** The text with a question mark for each hole, and the holes in order. */
  public record Form(String text, List<Hole> holes) {}

  /** Where a lifted literal stood: the slot of its value, and what kind of value that is. */
  public record Hole(Kind kind, int slot) {}

  /** A single literal, or the whole list of an IN. */
  public enum Kind {
    TEXT,
    INTEGER,
    TEXTS,
    INTEGERS
  }

  public static Shape of(String sql) {
    return new ShapeReader(sql).read();
  }
}
