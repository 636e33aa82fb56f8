package org.seqshard.query.sql.shape;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  private static final Pattern QUOTED_OR_PARENTHESIS = Pattern.compile("'[^']*+'|\"[^\"]*+\"|[()]");
  private static final Pattern ORDER_OR_LIMIT =
      Pattern.compile("(?i)(order|limit|offset|fetch)\\b");
  private static final Pattern INNER_QUERY =
      Pattern.compile("(?i)( *+\\()++ *+(select|with|values)\\b");
  private static final String SELECT = "SELECT * FROM (";

  /**
   * Writes {@code ((…) UNION (…) LIMIT 2)} as {@code (SELECT * FROM ((…) UNION (…)) LIMIT 2)}. In a
   * FROM, Calcite's parser takes no ORDER BY or LIMIT after a query that starts with a parenthesis.
   *
   * @param clause the offset in the text at which the parser has stopped
   * @return null if no such clause stands there
   */
  public @Nullable Shape withSelectBefore(int clause) {
    String text = form.text;
    Deque<Integer> open = new ArrayDeque<>();
    int lastOpen = 0;
    Matcher token = QUOTED_OR_PARENTHESIS.matcher(text).region(0, clause);
    while (token.find()) {
      if (token.group().equals("(")) {
        open.push(token.end());
      } else if (token.group().equals(")")) {
        lastOpen = Objects.requireNonNullElse(open.poll(), 0);
      }
    }
    if (open.isEmpty()
        || !ORDER_OR_LIMIT.matcher(text).region(clause, text.length()).lookingAt()
        || !INNER_QUERY.matcher(text).region(open.element(), clause).lookingAt()) {
      return null;
    }
    int close = text.substring(0, clause).stripTrailing().length() - 1;
    if (text.regionMatches(true, clause, "order", 0, "order".length())
        && text.charAt(close) == ')'
        && text.substring(open.element(), lastOpen - 1).isBlank()) {
      // The keys may be columns that a lone SELECT leaves out, so its parentheses go instead.
      char[] bare = text.toCharArray();
      bare[lastOpen - 1] = ' ';
      bare[close] = ' ';
      return new Shape(new Form(new String(bare), form.holes), values, source);
    }
    return with(clause, ")").with(open.element(), SELECT);
  }

  private Shape with(int offset, String words) {
    String text = new StringBuilder(form.text).insert(offset, words).toString();
    return new Shape(new Form(text, form.holes), values, source.with(offset, words.length()));
  }

  public static Shape of(String sql) {
    return new ShapeReader(sql).read();
  }
}
