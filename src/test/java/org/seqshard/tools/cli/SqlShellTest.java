package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlShellTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELECT 1;|true",
        "SELECT 1; -- it's all|true",
        "SELECT '--', 'a''b'; /* c */|true",
        "SELECT 1 -- WHERE a = 'b';|false",
        "SELECT 'a;|false",
        "SELECT 1 /* a;|false"
      })
  void onlyASemicolonOutsideQuotesAndCommentsEndsAQuery(String text, boolean ends) {
    assertEquals(ends, SqlShell.endsQuery(text));
  }
}
