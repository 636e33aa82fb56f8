package org.seqshard.formats.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.formats.text.Refusal;

/**
 * Reads the last column of a GFF3 or GTF row. Each attribute shows its own syntax, since some tools
 * mix them; where it could have either, the row's first decides. The values of a repeated key are
 * joined by commas, as GFF3 writes a list.
 */
final class GffAttributes {
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");
  private static final Pattern BETWEEN = pattern("[\\s;]*+");
  private static final Pattern GFF3_START = pattern("[\\s;]*+[^=\";]*+=");
  private static final Pattern GFF3_KEY = pattern("[^\\s=\";]++=");
  private static final Pattern GFF3_PAIR = pattern("([^=;]*+)=?([^;]*+)");
  private static final Pattern GTF_START = pattern("[^\\s=\";]++\\s++\"");
  private static final Pattern GTF_KEY = pattern("\"([^\"]++)\"|([^\\s;\"]++)");
  private static final Pattern QUOTED = pattern("\\s*+\"((?:[^\"\\\\]++|\\\\.)*+)\"");
  private static final Pattern COMMA = pattern("\\s*+,");
  private static final Pattern GLUED = pattern("[^\\s;,]");

  /** Text without quotes, up to a key that lacks its semicolon. */
  private static final Pattern BARE =
      pattern(
          "\\s*+([^\\s;\"]++(?:\\s++(?!(?:gene|transcript)_(?:id|name)\\s|#|[^\\s;\"]++\\s++\")[^\\s;\"]++)*+)");

  /** After a value, a word is the next key. Numbers and signs go on, as in Target "a" 1 9 +. */
  private static final Pattern AFTER_VALUES = pattern("\\s*+(?:$|[;#\\p{L}_])");

  /** AUGUSTUS and BRAKER give these rows a bare name, and their other rows these keys. */
  private static final Map<String, String> BARE_KEYS =
      Map.of("gene", "gene_id", "transcript", "transcript_id", "mRNA", "transcript_id");

  private static final Pattern ONE_WORD = pattern("[^\\s;=\"]++");

  private final Map<String, StringJoiner> values = new LinkedHashMap<>();
  private final String column;
  private final Matcher matcher;
  private int at;

  private GffAttributes(String column) {
    this.column = column;
    this.matcher = BETWEEN.matcher(column);
  }

  /** Text pasted from a page has no-break spaces. */
  private static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS);
  }

  static boolean hasGff3Syntax(String column) {
    return GFF3_START.matcher(column).lookingAt();
  }

  static Map<String, String> of(String column, String type) {
    Map<String, String> attributes = new LinkedHashMap<>();
    if (Fields.optional(column) == null) {
      return attributes;
    }
    if (BARE_KEYS.containsKey(type) && ONE_WORD.matcher(column).matches()) {
      attributes.put(BARE_KEYS.get(type), column);
    } else {
      new GffAttributes(column).read().forEach((key, all) -> attributes.put(key, all.toString()));
    }
    return attributes;
  }

  private Map<String, StringJoiner> read() {
    boolean gff3 = hasGff3Syntax(column);
    for (int count = 1; take(BETWEEN) && at < column.length(); count++) {
      Fields.requireFew(count, "attributes");
      if (gff3 ? !sees(GTF_START) : sees(GFF3_KEY)) {
        take(GFF3_PAIR);
        valuesOf(decode(matcher.group(1).strip())).add(decode(matcher.group(2).stripTrailing()));
      } else if (column.charAt(at) == '#') {
        break;
      } else {
        readGtfPair();
      }
    }
    return values;
  }

  private void readGtfPair() {
    requireClosed(take(GTF_KEY));
    StringJoiner ofKey = valuesOf(matcher.group(matcher.group(1) == null ? 2 : 1));
    int count = 0;
    do {
      Fields.requireFew(++count, "values of an attribute");
      if (take(QUOTED)) {
        ofKey.add(matcher.group(1).replace("\\\"", "\""));
        if (sees(GLUED)) {
          throw new Refusal(
              "text follows a closing quote in the attributes. Write a quote within a value as \\\".");
        }
      } else if (take(BARE)) {
        ofKey.add(matcher.group(1));
      } else {
        requireClosed(sees(AFTER_VALUES));
      }
    } while (take(COMMA) || !sees(AFTER_VALUES));
  }

  private static void requireClosed(boolean closed) {
    if (!closed) {
      throw new Refusal("a quote in the attributes is never closed.");
    }
  }

  private StringJoiner valuesOf(String key) {
    return values.computeIfAbsent(key, _ -> new StringJoiner(","));
  }

  private boolean sees(Pattern pattern) {
    return matcher.usePattern(pattern).region(at, column.length()).lookingAt();
  }

  private boolean take(Pattern pattern) {
    boolean found = sees(pattern);
    at = found ? matcher.end() : at;
    return found;
  }

  /** A percent sign that starts no escape of UTF-8 text stands for itself, and so does a plus. */
  static String decode(String text) {
    return text.indexOf('%') < 0
        ? text
        : ESCAPES.matcher(text).replaceAll(GffAttributes::decodeRun);
  }

  private static String decodeRun(MatchResult run) {
    String decoded = URLDecoder.decode(run.group(), UTF_8);
    return Matcher.quoteReplacement(decoded.contains("\ufffd") ? run.group() : decoded);
  }
}
