package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.server.TestCluster;

class ExportTrackTest {
  @Test
  void absentTrackIsNoEmptyOne(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("g.fa"), ">c\nACGTACGTACGT\n");
    Files.writeString(folder.resolve("full.bed"), "c\t5\t9\tb\t1.5\t-\nc\t1\t2\ta\t2000\t+\n");
    Files.writeString(folder.resolve("empty.bed"), "");
    Path sheet =
        Files.writeString(
            folder.resolve("s.csv"),
            "sample,fasta,track:p\nfull,g.fa,full.bed\nempty,g.fa,empty.bed\nabsent,g.fa,\n");
    try (var cluster = new TestCluster(folder, 1)) {
      cluster.load(SampleSheet.read(sheet).samples());

      assertEquals("c\t1\t2\ta\t2000\t+\nc\t5\t9\tb\t1.5\t-\n", export(cluster, "full"));
      assertEquals("", export(cluster, "empty"));
      assertEquals(
          ErrorCode.UNKNOWN_NAME,
          assertThrows(SeqshardException.class, () -> export(cluster, "absent")).code());
    }
  }

  @Test
  void trackWithItsAttributesInAnotherOrderIsTheSameTrack(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("g.fa"), ">c\nACGTACGTACGT\n");
    Path sheet = Files.writeString(folder.resolve("s.csv"), "sample,fasta,track:p\nS,g.fa,a.gff\n");
    try (var cluster = new TestCluster(folder, 1)) {
      for (String attributes : List.of("ID=g;Name=n", "Name=n;ID=g")) {
        Files.writeString(folder.resolve("a.gff"), "c\t.\tgene\t1\t5\t.\t+\t.\t" + attributes);

        assertEquals(1, cluster.load(SampleSheet.read(sheet).samples()));
      }
    }
  }

  private static String export(TestCluster cluster, String sample) throws IOException {
    var out = new ByteArrayOutputStream();
    ExportCommand.exportTrack(cluster.client(), sample, "p", out);
    return out.toString(UTF_8);
  }

  @Test
  void trackOfManyRunsComesOutSorted() throws IOException {
    List<String> lines = new ArrayList<>();
    for (String chrom : List.of("chr1", "chr10", "chr2")) {
      for (int start = 0; start < 200; start++) {
        for (String name : List.of("a", "\u03b1", ".")) {
          lines.add("%s\t%d\t900\t%s\t0\t+".formatted(chrom, start, name));
        }
      }
    }
    List<String> shuffled = new ArrayList<>(lines);
    Collections.shuffle(shuffled, new Random(1));
    var sorted = new SortedBed(1000);
    for (String line : shuffled) {
      sorted.add(line);
    }
    var out = new ByteArrayOutputStream();

    sorted.writeTo(out);

    assertEquals(lines, out.toString(UTF_8).lines().toList());
  }
}
