package org.seqshard.query.sql;

import java.util.List;
import org.seqshard.query.sql.scan.SourceBinder;

/** One statement, and the rows of its {@code motifs} table. */
public record Query(String text, List<Motif> motifs) {
  public static final int MAX_CHARS = 8 << 20;
  public static final int MAX_MOTIFS = SourceBinder.MAX_MOTIFS;

  /** A row of the {@code motifs} table. */
  public record Motif(String name, String letters) {}

  /** Text as a string in SQL. */
  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  public static Query of(String text) {
    return new Query(text, List.of());
  }
}
