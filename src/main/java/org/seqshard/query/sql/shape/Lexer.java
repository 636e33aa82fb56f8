package org.seqshard.query.sql.shape;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.common.ErrorCode;

/** Cuts SQL into tokens, agreeing with Calcite's parser on where quotes and comments end. */
final class Lexer {
  enum Token {
    WORD,
    TEXT,
    /** Digits that fit a long. */
    INTEGER,
    COMPARISON,
    /** Two colons, and the type after them. */
    CAST,
    OPEN,
    CLOSE,
    COMMA,
    SEMICOLON,
    OTHER,
    END
  }

  private static final int LONG_DIGITS = 18;
  private static final Pattern TYPE =
      Pattern.compile("(?i)\\s*+\\w++(\\s++(precision|varying)\\b)?(\\s*+\\([\\d\\s,]*+\\))?");

  private final String sql;
  private final SourceMap source;
  private int start;
  private int end;

  Lexer(String sql, SourceMap source) {
    this.sql = sql;
    this.source = source;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  /** Makes the next token the first one at or after the offset. */
  void rewind(int offset) {
    end = offset;
  }

  Token next() {
    skipBlanks();
    start = end;
    if (end == sql.length()) {
      return Token.END;
    }
    char first = sql.charAt(end++);
    return switch (first) {
      case '\'' -> quoted(first, Token.TEXT);
      case '"' -> quoted(first, Token.OTHER);
      case '(' -> Token.OPEN;
      case ')' -> Token.CLOSE;
      case ',' -> Token.COMMA;
      case ';' -> Token.SEMICOLON;
      case '=', '<', '>', '!' -> comparison();
      case ':' -> at(":") ? cast() : Token.OTHER;
      case '/' -> slash();
      case '?' -> throw refuse("A query takes no parameters. Write the value in its place.");
      case '`' -> throw refuse("Put names in double quotes, and text in single quotes.");
      default -> isWordChar(first) ? wordOrNumber(first) : Token.OTHER;
    };
  }

  /** The value of the TEXT or INTEGER just read. */
  Object value() {
    return sql.charAt(start) == '\''
        ? sql.substring(start + 1, end - 1).replace("''", "'")
        : Long.valueOf(Long.parseLong(sql, start, end, 10));
  }

  private void skipBlanks() {
    while (end < sql.length()) {
      if (Character.isWhitespace(sql.charAt(end))) {
        end++;
      } else if (sql.startsWith("--", end)) {
        while (end < sql.length() && !at("\r\n")) {
          end++;
        }
      } else if (sql.startsWith("/*", end)) {
        start = end;
        end = after("*/", end + 2, "This comment is never closed.");
      } else {
        return;
      }
    }
  }

  private Token quoted(char quote, Token token) {
    String mark = quote == '"' ? "\"" : "'";
    end = after(mark, end, "This quote is never closed.");
    while (at(mark)) {
      end = after(mark, end + 1, "This quote is never closed.");
    }
    return token;
  }

  /** Calcite would take the rest of the line for a comment. */
  private Token slash() {
    if (at("/")) {
      throw refuse("There is no \"//\". Integers divide with /, and a comment starts with --.");
    }
    return Token.OTHER;
  }

  private Token comparison() {
    while (at("=>")) {
      end++;
    }
    return Token.COMPARISON;
  }

  private Token cast() {
    Matcher type = TYPE.matcher(sql).region(end + 1, sql.length());
    if (!type.lookingAt()) {
      throw refuse("A type must follow \"::\".");
    }
    end = type.end();
    return Token.CAST;
  }

  private Token wordOrNumber(char first) {
    boolean number = isDigit(first);
    boolean integer = number;
    while (end < sql.length() && (isWordChar(sql.charAt(end)) || (number && at(".")))) {
      integer &= isDigit(sql.charAt(end++));
    }
    if (at("'") && end - start == 1 && (first == 'e' || first == 'E')) {
      throw refuse("Text takes no backslash escapes. Double a quote to put it in text.");
    }
    if (!number) {
      return Token.WORD;
    }
    return integer && end - start <= LONG_DIGITS ? Token.INTEGER : Token.OTHER;
  }

  private int after(String mark, int from, String problem) {
    int found = sql.indexOf(mark, from);
    if (found < 0) {
      throw refuse(problem);
    }
    return found + mark.length();
  }

  private boolean at(String anyOf) {
    return end < sql.length() && anyOf.indexOf(sql.charAt(end)) >= 0;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isWordChar(char c) {
    return Character.isLetterOrDigit(c) || c == '_' || c == '$';
  }

  private RuntimeException refuse(String message) {
    return source.errorAt(start, ErrorCode.BAD_QUERY, message);
  }
}
