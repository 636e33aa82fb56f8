package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.completer.StringsCompleter;
import org.jline.terminal.Terminal.Signal;
import org.jline.terminal.TerminalBuilder;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.NameRoutes;
import org.seqshard.tools.cli.local.ClusterFolder;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

/** Reads and runs queries one after another, with history and completion. */
record SqlShell(Client client, Function<String, Call> callFor) {
  private static final Set<String> FAREWELLS = Set.of("exit", "quit", "\\q");
  private static final Pattern QUOTE_OR_COMMENT =
      Pattern.compile("(?s)'[^']*+'?|\"[^\"]*+\"?|(--[^\r\n]*+|/\\*.*?\\*/)|/\\*.*");
  private static final String WORDS =
      """
      SELECT DISTINCT FROM WHERE AND OR NOT IN JOIN LEFT ON USING GROUP BY HAVING ORDER DESC LIMIT
      WITH AS EXPLAIN matches regions samples motifs motif sample chrom chrom_start chrom_end strand
      mismatches sequence locus pam track name score type attributes tags tracks contigs bases version
      count tagged inside overlapping near nearest
      """;

  void run() throws Exception {
    Path history = OwnerOnly.folder(ClusterFolder.home()).resolve("history");
    OwnerOnly.open(history).close();
    try (var terminal = TerminalBuilder.builder().system(true).build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(new UntilSemicolon())
              .completer(new StringsCompleter(words()))
              .variable(LineReader.HISTORY_FILE, history)
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "     ...> ")
              .option(LineReader.Option.CASE_INSENSITIVE, true)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .build();
      Thread shell = Thread.currentThread();
      terminal.handle(Signal.INT, _ -> shell.interrupt());
      System.err.println(
          "End a query with a semicolon. Tab completes, Ctrl-C cancels and Ctrl-D leaves.");
      for (String text = read(reader); !isFarewell(text); text = read(reader)) {
        execute(text);
      }
    }
  }

  /** Completing adds no space, which would end up inside a name's quotes. */
  private List<Candidate> words() {
    List<String> words = new ArrayList<>(List.of(WORDS.strip().split("\\s+")));
    var names = client.send(Call.get("/v1/names")).json(NameRoutes.Names.class);
    words.addAll(names.tags());
    words.addAll(names.tracks());
    words.addAll(names.samples());
    return words.stream().map(w -> new Candidate(w, w, null, null, null, null, false)).toList();
  }

  private static String read(LineReader reader) {
    try {
      return reader.readLine("seqshard> ");
    } catch (UserInterruptException _) {
      return "";
    } catch (EndOfFileException _) {
      return "exit";
    }
  }

  private void execute(String text) throws IOException {
    if (text.isBlank()) {
      return;
    }
    try {
      QueryCommand.print(client, callFor.apply(text));
    } catch (SeqshardException e) {
      System.err.println(Thread.interrupted() ? "Cancelled." : Terminal.printable(e.getMessage()));
    }
  }

  private static boolean isFarewell(String text) {
    return FAREWELLS.contains(text.replace(";", "").strip().toLowerCase(Locale.ROOT));
  }

  /** Whether the last thing outside quotes and comments is a semicolon. */
  static boolean endsQuery(String text) {
    return QUOTE_OR_COMMENT
        .matcher(text)
        .replaceAll(found -> found.group(1) == null ? "x" : " ")
        .strip()
        .endsWith(";");
  }

  /** Takes lines until one ends in a semicolon, and splits words where SQL does. */
  private static final class UntilSemicolon extends DefaultParser {
    UntilSemicolon() {
      setEscapeChars(new char[0]);
      setQuoteChars(new char[0]);
    }

    @Override
    public boolean isDelimiterChar(CharSequence line, int at) {
      return Character.isWhitespace(line.charAt(at)) || "(),'=".indexOf(line.charAt(at)) >= 0;
    }

    @Override
    public ParsedLine parse(String line, int cursor, Parser.ParseContext context) {
      boolean whole = line.isBlank() || endsQuery(line) || isFarewell(line);
      if (context == Parser.ParseContext.ACCEPT_LINE && !whole) {
        throw new EOFError(-1, cursor, "no semicolon yet");
      }
      return super.parse(line, cursor, context);
    }
  }
}
