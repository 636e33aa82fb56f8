package org.seqshard.formats.output;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.util.regex.Pattern;

/** How a text format separates cells, and keeps any text within its cell. */
enum Dialect {
  TSV('\t') {
    @Override
    String escape(String text) {
      return BACKSLASHES.escape(text);
    }
  },
  CSV(',') {
    @Override
    String escape(String text) {
      String inert = isFormula(text) ? "'" + text : text;
      boolean plain =
          !inert.isEmpty()
              && inert.chars().noneMatch(c -> c == '"' || c == ',' || c == ';' || c < ' ');
      return plain ? inert : '"' + inert.replace("\"", "\"\"") + '"';
    }
  };

  private static final Escaper BACKSLASHES =
      Escapers.builder()
          .addEscape('\\', "\\\\")
          .addEscape('\t', "\\t")
          .addEscape('\n', "\\n")
          .addEscape('\r', "\\r")
          .build();

  private static final Pattern STRAND_OR_NUMBER =
      Pattern.compile("[-+]((\\d++\\.?+\\d*+|\\.\\d++)([eE][-+]?\\d++)?)?");

  final byte separator;

  Dialect(char separator) {
    this.separator = (byte) separator;
  }

  abstract String escape(String text);

  /** Whether a spreadsheet would run the cell. */
  private static boolean isFormula(String text) {
    String start = text.stripLeading();
    return !start.isEmpty()
        && "=+-@".indexOf(start.charAt(0)) >= 0
        && !STRAND_OR_NUMBER.matcher(start).matches();
  }
}
