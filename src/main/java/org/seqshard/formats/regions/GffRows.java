package org.seqshard.formats.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.seqshard.common.Strand;
import org.seqshard.formats.text.Refusal;

/** Parses the lines of GFF3 and GTF, which differ only in their last column. */
final class GffRows {
  private static final Splitter TABS = Splitter.on('\t').trimResults();
  private static final Splitter SEMICOLONS = Splitter.on(';').trimResults().omitEmptyStrings();
  private static final List<String> NAME_KEYS =
      List.of("Name", "gene_name", "ID", "gene", "gene_id", "transcript_id");
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");
  private static final Pattern GTF_TOKEN =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^\\s;\"]++|[;\"]");

  private static final Pattern GFF3_PAIR = Pattern.compile("[^=\"]*+=");
  private static final Pattern ONE_WORD = Pattern.compile("[^\\s;=\"]++");

  /** AUGUSTUS and BRAKER give these rows a bare name, and their other rows these keys. */
  private static final Map<String, String> BARE_KEYS =
      Map.of("gene", "gene_id", "transcript", "transcript_id", "mRNA", "transcript_id");

  private GffRows() {}

  static boolean hasGff3Syntax(String attributes) {
    return GFF3_PAIR.matcher(attributes).lookingAt();
  }

  static Row parse(String line, RegionFormat format) {
    List<String> columns = Fields.split(TABS, line.stripTrailing(), "columns");
    if (columns.size() < 8 || columns.size() > 9) {
      throw new Refusal(
          "a %s row has 9 columns separated by tabs%s, but this one has %d."
              .formatted(format, columns.size() < 8 ? ", not spaces" : "", columns.size()));
    }
    long first = Fields.signedPosition("start", columns.get(3));
    long last = Fields.signedPosition("end", columns.get(4));
    if (!Fields.STRANDS.contains(columns.get(6))) {
      throw new Refusal("strand %s is not +, -, . or ?.".formatted(Refusal.quote(columns.get(6))));
    }
    boolean escaped = format == RegionFormat.GFF3;
    Map<String, String> attributes =
        attributes(columns.size() > 8 ? columns.get(8) : ".", columns.get(2));
    String name =
        NAME_KEYS.stream()
            .map(attributes::get)
            .filter(value -> !Strings.isNullOrEmpty(value))
            .findFirst()
            .orElse(null);
    Fields.keep(attributes, "source", escaped ? decode(columns.get(1)) : columns.get(1));
    Fields.keep(attributes, "phase", columns.get(7));
    return new Row(
        escaped ? decode(columns.get(0)) : columns.get(0),
        first - 1,
        last,
        Strand.of(columns.get(6)),
        name,
        Fields.score(columns.get(5), "score", attributes),
        Fields.optional(escaped ? decode(columns.get(2)) : columns.get(2)),
        attributes);
  }

  /**
   * Each row shows its own syntax, since some tools mix them. The values of a repeated key are
   * joined by commas, as GFF3 writes a list.
   */
  private static Map<String, String> attributes(String column, String type) {
    Map<String, StringJoiner> values = new LinkedHashMap<>();
    if (Fields.optional(column) != null) {
      if (BARE_KEYS.containsKey(type) && ONE_WORD.matcher(column).matches()) {
        values.put(BARE_KEYS.get(type), new StringJoiner(",").add(column));
      } else if (hasGff3Syntax(column)) {
        addGff3(column, values);
      } else {
        addGtf(column, values);
      }
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    values.forEach((key, joined) -> attributes.put(key, joined.toString()));
    return attributes;
  }

  private static void addGff3(String column, Map<String, StringJoiner> values) {
    for (String pair : Fields.split(SEMICOLONS, column, "attributes")) {
      String[] sides = pair.split("=", 2);
      values
          .computeIfAbsent(decode(sides[0].strip()), _ -> new StringJoiner(","))
          .add(sides.length > 1 ? decode(sides[1]) : "");
    }
  }

  private static void addGtf(String column, Map<String, StringJoiner> values) {
    StringJoiner ofKey = null;
    int count = 0;
    for (Matcher tokens = GTF_TOKEN.matcher(column); tokens.find(); ) {
      Fields.requireFew(++count, "words of attributes");
      String token = tokens.group();
      if (token.equals("\"")) {
        throw new Refusal("a quote in the attributes is never closed.");
      } else if (token.equals(";")) {
        ofKey = null;
      } else if (ofKey != null) {
        ofKey.add(tokens.group(1) == null ? token : tokens.group(1).replace("\\\"", "\""));
      } else if (token.startsWith("#")) {
        return;
      } else {
        ofKey = values.computeIfAbsent(token, _ -> new StringJoiner(","));
      }
    }
  }

  /** A percent sign that starts no escape of UTF-8 text stands for itself, and so does a plus. */
  private static String decode(String text) {
    return text.indexOf('%') < 0 ? text : ESCAPES.matcher(text).replaceAll(GffRows::decodeRun);
  }

  private static String decodeRun(MatchResult run) {
    String decoded = URLDecoder.decode(run.group(), UTF_8);
    return Matcher.quoteReplacement(decoded.contains("\ufffd") ? run.group() : decoded);
  }
}
