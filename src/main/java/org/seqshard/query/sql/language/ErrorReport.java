package org.seqshard.query.sql.language;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;
import org.seqshard.query.sql.shape.Shape;

/** Rewords Calcite's complaints about a shape, and points them at the query as it was typed. */
record ErrorReport(Shape shape, RelOptCluster cluster) {
  private static final Pattern UNKNOWN =
      Pattern.compile(
          "(Column|Object|Table|Unknown identifier) '(.*?)'( not found.*)?", Pattern.DOTALL);
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");
  private static final Pattern SUBQUERY = Pattern.compile("(?i)\\( *+(select|with)\\b");
  private static final Pattern ALIAS = Pattern.compile("(?i)\\b(?:as|with) (\\w+)");
  private static final Pattern NULL_TEST = Pattern.compile("(?i)(?<!\\bas )(is|not)null\\b");
  private static final Pattern SLOT = Pattern.compile("`?\\$(text|integer)`?\\(\\d+\\)");

  /** A validated expression, nearly as the user wrote it. */
  static String asTyped(SqlNode expression) {
    return SLOT.matcher(expression.toString())
        .replaceAll("...")
        .replace("`", "")
        .replaceAll("\\s+", " ");
  }

  SeqshardException of(Mistake mistake) {
    SqlParserPos at = mistake.position();
    return error(offset(at.getLineNum(), at.getColumnNum()), mistake.code(), mistake.getMessage());
  }

  /** PostgreSQL's {@code x ISNULL} is a test, which Calcite would read as x with an alias. */
  void refuseNullTestsAsAliases(SqlNode query) {
    Trees.all(query)
        .filter(SqlSelect.class::isInstance)
        .flatMap(select -> ((SqlSelect) select).getSelectList().stream())
        .filter(item -> item.getKind() == SqlKind.AS)
        .map(item -> ((SqlCall) item).operand(1).getParserPosition())
        .map(at -> offset(at.getLineNum(), at.getColumnNum()))
        .filter(this::isNullTestAt)
        .findFirst()
        .ifPresent(
            offset -> {
              throw error(
                  offset,
                  ErrorCode.BAD_QUERY,
                  "Write IS NULL or IS NOT NULL, or put AS before an alias.");
            });
  }

  private boolean isNullTestAt(int offset) {
    String text = shape.form().text();
    return NULL_TEST
        .matcher(text)
        .useTransparentBounds(true)
        .region(offset, text.length())
        .lookingAt();
  }

  SeqshardException of(SqlParseException e) {
    if (e.getCause() instanceof StackOverflowError overflow) {
      throw overflow;
    }
    String text = shape.form().text();
    String message = Objects.requireNonNullElse(e.getMessage(), "").lines().findFirst().orElse("");
    int offset = offsetOf(e);
    Matcher token = TOKEN.matcher(text);
    if (message.startsWith("Encountered \"<EOF>") || !token.find(offset)) {
      return error(text.length(), ErrorCode.BAD_QUERY, "The query ends too early.");
    }
    if (token.group().equalsIgnoreCase("order")
        && SUBQUERY.matcher(text.substring(0, offset)).find()) {
      message =
          "The syntax goes wrong at \"ORDER\". To sort a query that has its own ORDER BY or LIMIT, write (SELECT * FROM (...) ORDER BY ...)";
    } else if (message.startsWith("Non-query")) {
      message = "A query starts with SELECT, WITH or EXPLAIN";
    } else if (message.startsWith("Encountered")
        || message.startsWith("Incorrect")
        || message.startsWith("Lexical")) {
      message =
          "The syntax goes wrong at "
              + (token.group().equals("?") ? "this value" : "\"" + token.group() + "\"");
    }
    return error(offset, ErrorCode.BAD_QUERY, message + ".");
  }

  SeqshardException of(CalciteContextException e) {
    String message = messageOf(e);
    if (message.endsWith("is ambiguous")) {
      message += ". Put its table's name and a dot before it";
    }
    Matcher unknown = UNKNOWN.matcher(message);
    int offset = offset(e.getPosLine(), e.getPosColumn());
    return error(
        offset,
        ErrorCode.BAD_QUERY,
        unknown.matches()
            ? unknownName(unknown.group(1), unknown.group(2))
            : SLOT.matcher(message).replaceAll("...") + (message.endsWith(".") ? "" : "."));
  }

  /** Calcite names the table of a column that stands alone, and may confuse two of one name. */
  boolean mayBeOfHiddenTable(CalciteContextException e) {
    String before = shape.form().text().substring(0, offset(e.getPosLine(), e.getPosColumn()));
    return messageOf(e).endsWith("is ambiguous")
        || (messageOf(e).contains("' not found in table '")
            && !before.stripTrailing().endsWith("."));
  }

  private static String messageOf(CalciteContextException e) {
    return Objects.requireNonNullElse(Objects.requireNonNullElse(e.getCause(), e).getMessage(), "");
  }

  int offsetOf(SqlParseException e) {
    SqlParserPos at = e.getPos();
    return at == null ? 0 : offset(at.getLineNum(), at.getColumnNum());
  }

  private String unknownName(String kind, String name) {
    Map<String, RelNode> tables = Tables.leaves(cluster);
    if (kind.equals("Object")) {
      return "There is no table \"%s\".%s".formatted(name, suggest(name, tables.keySet()));
    }
    if (kind.equals("Table")) {
      return "No table in FROM is called \"%s\".".formatted(name);
    }
    Set<String> columns = new TreeSet<>();
    String text = shape.form().text().toLowerCase(Locale.ROOT);
    tables.forEach(
        (table, leaf) ->
            columns.addAll(text.contains(table) ? leaf.getRowType().getFieldNames() : List.of()));
    if (columns.contains(name)) {
      return "The column \"%s\" is not in the table that is read here.".formatted(name);
    }
    String hint;
    if (text.contains("\"" + name.toLowerCase(Locale.ROOT) + "\"")) {
      hint = " Double quotes hold a name, in its exact case. Text takes single quotes.";
    } else {
      hint =
          name.matches("pam5?")
              ? " A PAM is only a condition: " + name + " = 'NGG'."
              : suggest(name, columns);
    }
    return "There is no column \"%s\".%s".formatted(name, hint);
  }

  /** Suggests one of the names, or one that the query itself gives. */
  private String suggest(String name, Collection<String> names) {
    Set<String> known = new TreeSet<>(names);
    ALIAS
        .matcher(shape.form().text())
        .results()
        .forEach(alias -> known.add(alias.group(1).toLowerCase(Locale.ROOT)));
    known.remove(name);
    return Suggestion.didYouMean(name, known);
  }

  /** A shape has more than one line only if some quoted text in it has. */
  private int offset(int line, int column) {
    String text = shape.form().text();
    int lineStart = 0;
    for (int passed = 1; passed < line; passed++) {
      lineStart = text.indexOf('\n', lineStart) + 1;
    }
    return Math.clamp(lineStart + column - 1L, 0, text.length());
  }

  private SeqshardException error(int offset, ErrorCode code, String message) {
    return shape.source().errorInShape(offset, code, message);
  }
}
