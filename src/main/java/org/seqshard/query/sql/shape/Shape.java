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
  private static final Pattern QUOTED_PARENTHESIS_OR_IN =
      Pattern.compile(QUOTED_OR_PARENTHESIS + "|(?i)\\bin\\b");
  private static final Pattern POSITION = Pattern.compile("(?i)\\bposition ?\\($");
  private static final Pattern ORDER_OR_LIMIT =
      Pattern.compile("(?i)(order|limit|offset|fetch)\\b");
  private static final Pattern INNER_QUERY =
      Pattern.compile("(?i)( *+\\()++ *+(select|with|values)\\b");
  private static final String SELECT = "SELECT * FROM (";

  /**
   * Spells valid SQL as Calcite's parser needs it.
   *
   * @param stop the offset in the text at which the parser has stopped
   * @return null if nothing there can be mended
   */
  public @Nullable Shape mendedAt(int stop) {
    Deque<Integer> open = new ArrayDeque<>();
    int lastOpen = 0;
    Matcher token = QUOTED_OR_PARENTHESIS.matcher(form.text).region(0, stop);
    while (token.find()) {
      if (token.group().equals("(")) {
        open.push(token.end());
      } else if (token.group().equals(")")) {
        lastOpen = Objects.requireNonNullElse(open.poll(), 0);
      }
    }
    if (open.isEmpty()) {
      return null;
    }
    return POSITION.matcher(form.text).region(0, open.element()).find()
        ? withCallBeforeIn(open.element(), stop)
        : withSelectBefore(open.element(), lastOpen, stop);
  }

  /**
   * Writes {@code position(a || b IN c)} as {@code position(coalesce((a || b)) IN c)}. The parser
   * takes neither an operator nor parentheses there.
   */
  private @Nullable Shape withCallBeforeIn(int start, int stop) {
    Matcher token = QUOTED_PARENTHESIS_OR_IN.matcher(form.text).region(start, form.text.length());
    for (int depth = 0; depth >= 0 && token.find(); ) {
      if (token.group().equals("(")) {
        depth++;
      } else if (token.group().equals(")")) {
        depth--;
      } else if (depth == 0 && token.group().equalsIgnoreCase("in") && token.start() > stop) {
        return with(token.start(), "))").with(start, "coalesce((");
      }
    }
    return null;
  }

  /**
   * Writes {@code ((…) UNION (…) LIMIT 2)} as {@code (SELECT * FROM ((…) UNION (…)) LIMIT 2)}. In a
   * FROM, Calcite's parser takes no ORDER BY or LIMIT after a query that starts with a parenthesis.
   *
   * @param start of the innermost parentheses around the clause
   * @param lastOpen the start of the last ones that are closed before it
   */
  private @Nullable Shape withSelectBefore(int start, int lastOpen, int clause) {
    String text = form.text;
    if (!ORDER_OR_LIMIT.matcher(text).region(clause, text.length()).lookingAt()
        || !INNER_QUERY.matcher(text).region(start, clause).lookingAt()) {
      return null;
    }
    int close = text.substring(0, clause).stripTrailing().length() - 1;
    if (text.regionMatches(true, clause, "order", 0, "order".length())
        && text.charAt(close) == ')'
        && text.substring(start, lastOpen - 1).isBlank()) {
      // The keys may be columns that a lone SELECT leaves out, so its parentheses go instead.
      char[] bare = text.toCharArray();
      bare[lastOpen - 1] = ' ';
      bare[close] = ' ';
      return new Shape(new Form(new String(bare), form.holes), values, source);
    }
    return with(clause, ")").with(start, SELECT);
  }

  private Shape with(int offset, String words) {
    String text = new StringBuilder(form.text).insert(offset, words).toString();
    return new Shape(new Form(text, form.holes), values, source.with(offset, words.length()));
  }

  public static Shape of(String sql) {
    return new ShapeReader(sql).read();
  }
}
