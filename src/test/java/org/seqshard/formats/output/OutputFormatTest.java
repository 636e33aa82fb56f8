package org.seqshard.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.Locus;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.columns.TextTable;

class OutputFormatTest {
  private static final List<Heading> EVERY_TYPE =
      Arrays.stream(ColumnType.values()).map(type -> new Heading(type.name(), type)).toList();
  private static final RowBatch VALUES_THEN_NULLS =
      new RowBatch(
          2,
          List.of(
              boxed(-7L, null),
              boxed(214.0, null),
              boxed(true, null),
              coded("\u03b1", null),
              boxed(new Locus("s", "chr1", 9, 20, Strand.NONE), null),
              boxed(List.of("a", "b"), null),
              boxed(Map.of("k", "x;y", "a", "1"), null)));

  private static Column boxed(Object... values) {
    return new Column.Boxed(values);
  }

  private static Column coded(String... texts) {
    int[] codes = new int[texts.length];
    Arrays.setAll(codes, i -> texts[i] == null ? -1 : i);
    return new Column.Coded(
        codes, new TextTable(Arrays.stream(texts).map(String::valueOf).toList()));
  }

  private static byte[] bytes(OutputFormat format, List<Heading> headings, RowBatch... batches)
      throws IOException {
    var out = new ByteArrayOutputStream();
    long rows = format.write(new Result(headings, RowSource.of(List.of(batches))), out);
    assertEquals(Arrays.stream(batches).mapToLong(RowBatch::rows).sum(), rows);
    return out.toByteArray();
  }

  private static String text(OutputFormat format, List<Heading> headings, RowBatch... batches)
      throws IOException {
    return new String(bytes(format, headings, batches), UTF_8);
  }

  private static List<String> cells(OutputFormat format, String... texts) throws IOException {
    var heading = List.of(new Heading("t", ColumnType.TEXT));
    String fromCodes = text(format, heading, new RowBatch(texts.length, List.of(coded(texts))));
    assertEquals(
        fromCodes,
        text(format, heading, new RowBatch(texts.length, List.of(boxed((Object[]) texts)))));
    return fromCodes.lines().skip(1).toList();
  }

  @Test
  void tsvHasAHeaderAndEmptyCellsForNull() throws IOException {
    String header = "INTEGER\tREAL\tBOOLEAN\tTEXT\tLOCUS\tLIST\tMAP\n";

    assertEquals(header, text(OutputFormat.TSV, EVERY_TYPE));
    assertEquals(
        header + "-7\t214\ttrue\t\u03b1\tchr1:10-20\ta,b\ta=1;k=x%3By\n\t\t\t\t\t\t\n",
        text(OutputFormat.TSV, EVERY_TYPE, VALUES_THEN_NULLS));
  }

  @Test
  void integersOfEverySizeAreExact() throws IOException {
    var random = new SplittableRandom(1);
    long[] mixed =
        LongStream.concat(
                LongStream.iterate(1, p -> 10 * p).limit(19).flatMap(p -> LongStream.of(p - 1, p)),
                random.longs(50_000).map(n -> n >> random.nextInt(64)))
            .toArray();
    // The greatest of its neighbours decides how a number is written.
    long[] values =
        Stream.of(
                Arrays.stream(mixed),
                Arrays.stream(mixed).sorted(),
                Arrays.stream(mixed).filter(n -> n >= 0 && n < 1L << 49),
                Arrays.stream(mixed).filter(n -> n >= 0 && n < 1L << 26))
            .flatMapToLong(numbers -> numbers)
            .toArray();
    var batch = new RowBatch(values.length, List.of(new Column.Longs(values)));

    assertEquals(
        Arrays.stream(values).mapToObj(Long::toString).toList(),
        text(OutputFormat.TSV, EVERY_TYPE.subList(0, 1), batch).lines().skip(1).toList());
  }

  @Test
  void longTextsAmongShortOnesAreWrittenWhole() throws IOException {
    var random = new SplittableRandom(2);
    List<String> texts = Stream.of(1, 6, 7, 13, 40, 300_000).map("é"::repeat).toList();
    int[] codes = random.ints(1000, -1, texts.size() - 1).toArray();
    codes[700] = texts.size() - 1;
    var column = new Column.Coded(codes, new TextTable(texts));
    var heading = new Heading("text", ColumnType.TEXT);
    var batch = new RowBatch(codes.length, List.of(column, column));

    assertEquals(
        Arrays.stream(codes)
            .mapToObj(c -> c < 0 ? "" : texts.get(c))
            .map(t -> t + "\t" + t)
            .toList(),
        text(OutputFormat.TSV, List.of(heading, heading), batch).lines().skip(1).toList());
  }

  @Test
  void tableKeepsNeitherLongRowsNorWholeLines() throws IOException {
    String cell = "\u007f😀 a".repeat(300_000);
    var longestWrite = new AtomicInteger();
    var out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            longestWrite.accumulateAndGet(length, Math::max);
            super.write(bytes, from, length);
          }
        };
    var writer = new TableWriter(List.of(new Heading("t", ColumnType.TEXT)), out);

    writer.write(new RowBatch(1, List.of(boxed(cell))));
    assertTrue(out.size() > cell.length(), "the row waits to be measured");
    writer.finish(1);

    assertTrue(longestWrite.get() < 1 << 20, "a write of " + longestWrite);
    assertTrue(out.toString(UTF_8).endsWith(cell.replace("\u007f", "\\x7f") + "\n(1 row)\n"));
  }

  @Test
  void usersTextStaysInItsCell() throws IOException {
    String huge = "x".repeat(200_000);

    assertEquals(List.of("a\\tb\\nc\\r\\\\t", huge), cells(OutputFormat.TSV, "a\tb\nc\r\\t", huge));
    assertEquals(
        List.of("\"a,\"\"b\"", "'=1+1", "'@x", "'-2+3", "' +cmd", "+", "-", "-1.5", "\"\""),
        cells(OutputFormat.CSV, "a,\"b", "=1+1", "@x", "-2+3", " +cmd", "+", "-", "-1.5", ""));
    assertEquals("\\x1b[2J\\x0a", cells(OutputFormat.TABLE, "\u001b[2J\n").get(1));
  }

  @Test
  void jsonKeepsTypes() throws IOException {
    var json = new ObjectMapper().readTree(bytes(OutputFormat.JSON, EVERY_TYPE, VALUES_THEN_NULLS));

    assertEquals("{\"name\":\"REAL\",\"type\":\"real\"}", json.at("/columns/1").toString());
    assertEquals(
        "[[-7,214.0,true,\"\u03b1\",\"chr1:10-20\",[\"a\",\"b\"],{\"a\":\"1\",\"k\":\"x;y\"}],"
            + "[null,null,null,null,null,null,null]]",
        json.get("rows").toString());
    assertEquals(2, json.get("row_count").asInt());
  }

  @Test
  void arrowReadsBack() throws IOException {
    String rows =
        "-7\t214.0\ttrue\t\u03b1\tchr1:10-20\t[\"a\",\"b\"]\t"
            + "[{\"key\":\"a\",\"value\":\"1\"},{\"key\":\"k\",\"value\":\"x;y\"}]\n"
            + "null\t".repeat(6)
            + "null\n";

    assertEquals(
        List.of(rows, rows),
        readArrow(bytes(OutputFormat.ARROW, EVERY_TYPE, VALUES_THEN_NULLS, VALUES_THEN_NULLS)));
    assertEquals(List.of(), readArrow(bytes(OutputFormat.ARROW, EVERY_TYPE)));
  }

  private static List<String> readArrow(byte[] bytes) throws IOException {
    List<String> batches = new ArrayList<>();
    try (var memory = new RootAllocator();
        var reader = new ArrowStreamReader(new ByteArrayInputStream(bytes), memory)) {
      while (reader.loadNextBatch()) {
        batches.add(reader.getVectorSchemaRoot().contentToTSVString().split("\n", 2)[1]);
      }
    }
    return batches;
  }

  @Test
  void failedResultNeverReadsAsWhole() {
    assertThrows(IOException.class, () -> readArrow(failHalfWay(OutputFormat.ARROW)));
    assertThrows(
        IOException.class, () -> new ObjectMapper().readTree(failHalfWay(OutputFormat.JSON)));
  }

  @Test
  void arrowThatIsCutBetweenAnyTwoWritesEndsInsideAMessage() throws IOException {
    List<Integer> cuts = new ArrayList<>();
    var out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            cuts.add(size());
            super.write(bytes, from, length);
          }
        };
    var batches = RowSource.of(Collections.nCopies(3, VALUES_THEN_NULLS));

    OutputFormat.ARROW.write(new Result(EVERY_TYPE, batches), out);

    assertEquals(List.of(0), cuts.stream().filter(cut -> cut % 8 == 0).toList());
  }

  @Test
  void bedRefusesAPositionThatItWouldMisplace() {
    var locus = new Heading("locus", ColumnType.LOCUS);
    var place = boxed(new Locus("s", "c", 9, 11, Strand.NONE));

    assertThrows(
        SeqshardException.class,
        () -> OutputFormat.BED.check(List.of(locus, new Heading("chrom_start", ColumnType.REAL))));
    assertThrows(
        SeqshardException.class,
        () ->
            text(
                OutputFormat.BED,
                List.of(locus, new Heading("chrom", ColumnType.TEXT)),
                new RowBatch(1, List.of(place, coded("")))));
  }

  @Test
  void textThatOnlyLooksLikeANumberIsKeptFromSpreadsheets() throws IOException {
    assertEquals(
        List.of("'-E5", "-1E5", "-.5", "-"), cells(OutputFormat.CSV, "-E5", "-1E5", "-.5", "-"));
  }

  @Test
  void attributesAreSortedByKey() {
    assertEquals("age=61;age2=62", CellText.of(Map.of("age2", "62", "age", "61")));
  }

  private static byte[] failHalfWay(OutputFormat format) {
    Iterator<RowBatch> batches = Collections.nCopies(500, VALUES_THEN_NULLS).iterator();
    var out = new ByteArrayOutputStream();
    assertThrows(
        NoSuchElementException.class,
        () -> format.write(new Result(EVERY_TYPE, batches::next), out));
    return out.toByteArray();
  }

  @Test
  void bedIsValidAndDropsNoSelectedColumn() throws IOException {
    var headings =
        List.of(
            new Heading("sample", ColumnType.TEXT),
            new Heading("locus", ColumnType.LOCUS),
            new Heading("chrom_start", ColumnType.INTEGER),
            new Heading("name", ColumnType.TEXT),
            new Heading("score", ColumnType.REAL));
    Column locus = boxed(new Locus("s", "c", 9, 11, Strand.NONE));
    var flanked = new RowBatch(1, List.of(coded("S"), locus, boxed(2L), coded("n"), boxed(2500.5)));
    var negative = new RowBatch(1, List.of(coded("S"), locus, boxed(-2L), coded("n"), boxed(1.0)));

    assertEquals("c\t2\t11\tS|n\t1000\t.\n", text(OutputFormat.BED, headings, flanked));
    assertThrows(SeqshardException.class, () -> text(OutputFormat.BED, headings, negative));
  }

  @ParameterizedTest
  @CsvSource({"locus, 2, S", "locus, 9, c:10-11|S", "gene, 2, c:3-11|S", "gene, 9, c:10-11|S"})
  void bedNamesARowByALocusThatIsNotItsPosition(String title, long start, String name)
      throws IOException {
    var headings =
        List.of(
            new Heading("chrom", ColumnType.TEXT),
            new Heading("chrom_start", ColumnType.INTEGER),
            new Heading("chrom_end", ColumnType.INTEGER),
            new Heading(title, ColumnType.LOCUS),
            new Heading("sample", ColumnType.TEXT));
    Column locus = boxed(new Locus("s", "c", start, 11, Strand.NONE));
    var row = new RowBatch(1, List.of(coded("c"), boxed(2L), boxed(11L), locus, coded("S")));

    assertEquals("c\t2\t11\t" + name + "\t0\t.\n", text(OutputFormat.BED, headings, row));
  }

  @Test
  void csvOfOneColumnHasNoBlankLineAndLeavesNumbersAlone() throws IOException {
    var column = new Column.Boxed(new Object[] {null, Double.NEGATIVE_INFINITY});

    assertEquals(
        "x\n\"\"\n-Infinity\n",
        text(
            OutputFormat.CSV,
            List.of(new Heading("x", ColumnType.REAL)),
            new RowBatch(2, List.of(column))));
  }

  @Test
  void bedHasSixColumnsWhateverWasSelected() throws IOException {
    var hit =
        List.of(
            new Heading("sample", ColumnType.TEXT),
            new Heading("locus", ColumnType.LOCUS),
            new Heading("strand", ColumnType.TEXT),
            new Heading("mismatches", ColumnType.INTEGER),
            new Heading("motif", ColumnType.TEXT));
    var hitRow =
        List.of(
            coded("S\t1"),
            boxed(new Locus("s", "chr1", 9, 11, Strand.NONE)),
            coded("-"),
            boxed(2L),
            coded("AC"));
    var bare =
        List.of(
            new Heading("chrom_end", ColumnType.INTEGER),
            new Heading("chrom_start", ColumnType.INTEGER),
            new Heading("chrom", ColumnType.TEXT));
    var bareRow = List.of(boxed(5L), boxed(0L), coded("c"));

    assertEquals(
        "chr1\t9\t11\tS\\t1|AC\t2\t-\n", text(OutputFormat.BED, hit, new RowBatch(1, hitRow)));
    assertEquals("c\t0\t5\t.\t0\t.\n", text(OutputFormat.BED, bare, new RowBatch(1, bareRow)));
    var refusal =
        assertThrows(SeqshardException.class, () -> OutputFormat.BED.check(bare.subList(0, 2)));
    assertTrue(refusal.getMessage().contains("chrom_start"));
  }

  @Test
  void tableAlignsNumbersRightAndCountsRows() throws IOException {
    var headings =
        List.of(new Heading("sample", ColumnType.TEXT), new Heading("n", ColumnType.INTEGER));

    assertEquals(
        """
        sample |   n
        -------+----
        S1     | 100
        S2     |   7
        (2 rows)
        """,
        text(
            OutputFormat.TABLE,
            headings,
            new RowBatch(2, List.of(coded("S1", "S2"), boxed(100L, 7L)))));
  }
}
