package org.seqshard.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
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

  /** A query's text from its bytes, without the byte-order mark that some editors write. */
  public static String decode(byte[] utf8) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(utf8)).toString();
      return text.startsWith("\ufeff") ? text.substring(1) : text;
    } catch (CharacterCodingException _) {
      throw new SeqshardException(ErrorCode.BAD_QUERY, "The query is not in UTF-8.");
    }
  }

  public static Query of(String text) {
    return new Query(text, List.of());
  }
}
