package org.seqshard.query.sql.shape;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.common.ErrorCode;
import org.seqshard.query.sql.shape.Lexer.Token;
import org.seqshard.query.sql.shape.Shape.Hole;
import org.seqshard.query.sql.shape.Shape.Kind;

/**
 * Lifts literals in one pass, without parsing. It lifts only where a literal is surely a plain
 * value: after a comparison, in an IN list, and as a tag, track or distance. Elsewhere a literal
 * may be a column's number or a type's size, and it stays in the shape.
 */
final class ShapeReader {
  /** Both limits bound Calcite's recursion and its time. An IN list of literals counts as one. */
  private static final int MAX_TOKENS = 10_000;

  private static final int MAX_NESTING = 50;

  private static final Set<String> BEFORE_A_VALUE = Set.of("between", "like", "ilike");
  private static final Set<String> BEFORE_A_COUNT = Set.of("limit", "offset", "first", "next");
  private static final Pattern BARE_POINT = Pattern.compile("\\d++\\.(?!\\d)");
  private static final Set<String> TAKING_A_TRACK =
      Set.of("inside", "overlapping", "near", "distance", "nearest", "nearest_name");

  /** An open parenthesis, the word before it, and how far the reader is inside. */
  private static final class Group {
    final String function;
    int argument;
    boolean inBetween;

    Group(String function) {
      this.function = function;
    }
  }

  private final String sql;
  private final SourceMap source;
  private final Lexer lexer;
  private final StringBuilder text = new StringBuilder(256);
  private final List<Hole> holes = new ArrayList<>();
  private final Map<Object, Integer> slots = new LinkedHashMap<>();
  private final Deque<Group> groups = new ArrayDeque<>(List.of(new Group("")));
  private int readTo;

  ShapeReader(String sql) {
    this.sql = sql;
    this.source = new SourceMap(sql);
    this.lexer = new Lexer(sql, source);
  }

  Shape read() {
    Token previous = Token.OTHER;
    String word = "";
    boolean valueNext = false;
    int tokens = 0;
    for (Token token = lexer.next(); !endsStatement(token); token = lexer.next()) {
      if (++tokens > MAX_TOKENS) {
        throw tooLarge(
            "A query may have %,d words and symbols. Put many values in one IN list, which counts as one."
                .formatted(MAX_TOKENS));
      }
      separate();
      boolean literal = token == Token.TEXT || token == Token.INTEGER;
      if (literal && (valueNext || (previous == Token.COMMA && isLiftedArgument(token)))) {
        lift(token == Token.TEXT ? Kind.TEXT : Kind.INTEGER, lexer.value(), lexer.start());
      } else if (token == Token.CAST) {
        castAsSubscript();
      } else if (token == Token.OTHER && !BEFORE_A_COUNT.contains(word)) {
        fillBarePoint();
      } else {
        text.append(sql, lexer.start(), lexer.end());
      }
      readTo = lexer.end();
      follow(token, word);
      word =
          token == Token.WORD ? sql.substring(lexer.start(), readTo).toLowerCase(Locale.ROOT) : "";
      valueNext = token == Token.COMPARISON || announcesValue(word);
      previous = token;
    }
    if (tokens == 0) {
      throw source.errorAt(0, ErrorCode.BAD_QUERY, "The query is empty.");
    }
    return new Shape(new Shape.Form(text.toString(), holes), List.copyOf(slots.keySet()), source);
  }

  private boolean endsStatement(Token token) {
    if (token == Token.SEMICOLON && lexer.next() != Token.END) {
      throw source.errorAt(lexer.start(), ErrorCode.BAD_QUERY, "Send one statement at a time.");
    }
    return token == Token.SEMICOLON || token == Token.END;
  }

  /** Any run of white space and comments becomes one space. */
  private void separate() {
    int blanks = lexer.start() - readTo;
    if (blanks > 0) {
      text.append(' ');
    }
    if (blanks > 1) {
      source.align(text.length(), lexer.start());
    }
  }

  /**
   * Writes {@code b::t} as {@code b[NULL::t]}. Calcite's parser gives "::" all that stands to its
   * left, so it would divide {@code a / b::float} first. A subscript binds as a cast should.
   */
  private void castAsSubscript() {
    source.align(text.append("[NULL").length(), lexer.start());
    text.append(sql.substring(lexer.start(), lexer.end()).replaceAll("\\s", " "));
    source.align(text.append(']').length(), lexer.end());
  }

  /** Writes {@code 2.} as {@code 2.0}, since Calcite's parser takes it for an integer. */
  private void fillBarePoint() {
    Matcher number = BARE_POINT.matcher(sql).region(lexer.start(), lexer.end());
    int rest = lexer.start();
    if (number.lookingAt()) {
      rest = number.end();
      source.align(text.append(number.group()).append('0').length(), rest);
    }
    text.append(sql, rest, lexer.end());
  }

  private void follow(Token token, String wordBefore) {
    if (token == Token.OPEN) {
      boolean list = wordBefore.equals("in") && !groups.element().function.equals("position");
      groups.push(new Group(wordBefore));
      if (groups.size() > MAX_NESTING + 1) {
        throw tooLarge("Parentheses may nest " + MAX_NESTING + " deep.");
      }
      if (list) {
        liftList();
      }
    } else if (token == Token.CLOSE && groups.size() > 1) {
      groups.pop();
    } else if (token == Token.COMMA) {
      groups.element().argument++;
    }
  }

  private boolean announcesValue(String word) {
    Group group = groups.element();
    if (group.inBetween && word.equals("and")) {
      group.inBetween = false;
      return true;
    }
    group.inBetween |= word.equals("between");
    return BEFORE_A_VALUE.contains(word);
  }

  private boolean isLiftedArgument(Token literal) {
    Group group = groups.element();
    if (literal == Token.INTEGER) {
      return group.function.equals("near") && group.argument == 2;
    }
    return group.function.equals("tagged")
        || (group.argument == 1 && TAKING_A_TRACK.contains(group.function));
  }

  /** Takes all up to the closing parenthesis if it is literals of one kind, and else nothing. */
  private void liftList() {
    Token kind = lexer.next();
    int start = lexer.start();
    if (kind == Token.TEXT || kind == Token.INTEGER) {
      ImmutableSet.Builder<Object> values = ImmutableSet.builder();
      Token after;
      int end;
      do {
        values.add(lexer.value());
        end = lexer.end();
        after = lexer.next();
      } while (after == Token.COMMA && lexer.next() == kind);
      if (after == Token.CLOSE) {
        lexer.rewind(end);
        lift(kind == Token.TEXT ? Kind.TEXTS : Kind.INTEGERS, values.build(), start);
        readTo = end;
      }
    }
    lexer.rewind(readTo);
  }

  private void lift(Kind kind, Object value, int start) {
    Integer slot = slots.get(value);
    if (slot == null) {
      slot = slots.size();
      slots.put(value, slot);
      source.addSlot(start);
    }
    holes.add(new Hole(kind, slot));
    source.align(text.length(), start);
    source.align(text.append('?').length(), lexer.end());
  }

  private RuntimeException tooLarge(String message) {
    return source.errorAt(lexer.start(), ErrorCode.TOO_LARGE, message);
  }
}
