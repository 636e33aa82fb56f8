package org.seqshard.formats.fasta;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.seqshard.formats.Inputs.assertRefused;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.ExtraField;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.commons.io.input.BrokenInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.formats.Inputs;

class FastaReaderTest {
  private static final String CLEAN = ">a#1|x:2 first one\nACGTnRYx\n>empty\n>b\nuu\n";
  private static final Map<String, String> CONTIGS =
      Map.of("a#1|x:2 first one", "ACGTnRYx", "empty", "", "b", "uu");
  private static final byte[] BGZIP_END =
      HexFormat.of().parseHex("1f8b08040000000000ff0600424302001b0003000000000000000000");

  private static Map<String, String> read(byte[] bytes) throws IOException {
    return Inputs.fasta(Inputs.file("x.fa", bytes));
  }

  private static Map<String, String> read(String text) throws IOException {
    return read(text.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN,
        "\ufeff\n\n>a#1|x:2 first one\nACGTnRYx\n\n>empty\n\n>b\nuu",
        ">a#1|x:2 first one\r\nAC\r\nGTnRYx\r\n>empty\r\n>b\r\nuu\r\n",
        ">a#1|x:2 first one\rACGTnRYx\r>empty\r>b\ruu\r",
        ">a#1|x:2 first one\nA \nCGT\t\nnR Yx  \n>empty\n \n>b\nu\nu\n",
        "##gff-version 3\nb\t.\tgene\t1\t2\t.\t+\t.\t.\n##FASTA\n" + CLEAN
      })
  void untidyFileReadsAsItsCleanForm(String text) throws IOException {
    assertEquals(CONTIGS, read(text));
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        arguments("", "x.fa:1: the file has no sequences"),
        arguments(">a\n", "no sequences"),
        arguments("ACGT\n", "x.fa:1: this is not FASTA"),
        arguments("\n1\t2\t3\n", "x.fa:2: this is not FASTA"),
        arguments("> \nACGT\n", "x.fa:1: the header has no name"),
        arguments(">a\nA\n>b\nC\n>a again\nG\n", "x.fa:5: contig \"a\" repeats the name on line 1"),
        arguments(
            ">a\r\nACGT\r\nMKVLA\r\n", "x.fa:3: \"L\" is not a nucleotide letter. This looks"),
        arguments(
            ">a\nAC-GT\n", "x.fa:2: \"-\" is not a nucleotide letter. It looks like an align"),
        arguments(">a\nACGT>b\nACGT\n", "x.fa:2: \">\""),
        arguments(">a\nAC\u00e9\n", "x.fa:2: byte 0xe9"),
        arguments(">caf\u00e9\nAC\n", "x.fa:1: the line is not UTF-8"),
        arguments(">" + "n".repeat(1001) + "\nA\n", "limit of 1,000"),
        arguments("@read\nACGT\n+\nIIII\n", "x.fa:1: this looks like FASTQ"),
        arguments("\n<!DOCTYPE html><html>", "web page"),
        arguments("\u00fd7zXZ\0\0", "xz"),
        arguments("PK\3\4", "zip"),
        arguments("\u00ff\u00fe>\0a\0", "UTF-16"),
        arguments("\1\0\2", "binary"));
  }

  @ParameterizedTest
  @MethodSource("badFiles")
  void badFileIsRefusedWithLineAndCause(String bytes, String message) {
    assertRefused(() -> read(bytes.getBytes(ISO_8859_1)), message);
  }

  static IntStream lengthsAroundBufferEnd() {
    return IntStream.rangeClosed((1 << 16) - 16, 1 << 16);
  }

  @ParameterizedTest
  @MethodSource("lengthsAroundBufferEnd")
  void lineEndOrHeaderAtBufferEndChangesNothing(int length) throws IOException {
    String first = "C".repeat(length);
    String text = ">a\r\n" + first + "\r\nGT\r\n>b\r\n" + "A".repeat(200_000) + "\r\n";

    assertEquals(Map.of("a", first + "GT", "b", "A".repeat(200_000)), read(text));
    assertRefused(() -> read(text + "E"), "x.fa:6:");
  }

  @Test
  void everyGzipMemberIsRead() throws IOException {
    assertEquals(CONTIGS, read(Inputs.gzip(CLEAN.substring(0, 22), "", CLEAN.substring(22))));
  }

  @Test
  void bgzipCutAtAnyByteIsRefused() throws IOException {
    byte[] whole = Bytes.concat(bgzip(">a\nACGT\n"), bgzip(">b\nTTTT\n"), BGZIP_END);

    assertEquals(Map.of("a", "ACGT", "b", "TTTT"), read(whole));
    for (int length = 2; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertRefused(() -> read(cut), "x.fa:", "truncated");
    }
  }

  private static byte[] bgzip(String text) throws IOException {
    var parameters = new GzipParameters();
    parameters.setExtraField(new ExtraField().addSubField("BC", new byte[2]));
    var bytes = new ByteArrayOutputStream();
    try (var out = new GzipCompressorOutputStream(bytes, parameters)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  @Test
  void wrongChecksumIsRefused() throws IOException {
    byte[] bytes = Inputs.gzip(CLEAN);
    bytes[bytes.length - 6] ^= 1;

    assertRefused(() -> read(bytes), "damaged");
  }

  @Test
  void brokenConnectionIsNotBlamedOnTheFile() throws IOException {
    var start =
        new ByteArrayInputStream(
            Inputs.gzip(Stream.generate(() -> "\n").limit(50).toArray(String[]::new)));
    var broken = new SequenceInputStream(start, new BrokenInputStream());

    assertThrows(IOException.class, () -> FastaReader.read(broken, "x.fa", FastaSink.NOWHERE));
  }
}
