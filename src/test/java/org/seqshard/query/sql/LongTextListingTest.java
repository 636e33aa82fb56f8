package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.tools.reference.Reference;

class LongTextListingTest {
  private static final int LETTERS = 300_000;
  private static final int GENES = 100;

  @Test
  void batchesOfLongValuesHaveFewRows() {
    List<Integer> sizes = batchSizes("SELECT name, sequence_at(locus) FROM regions");

    assertEquals(GENES, sizes.stream().mapToInt(rows -> rows).sum());
    assertTrue(Collections.max(sizes) * LETTERS < 2 << 20, sizes.toString());
  }

  @Test
  void rowThatOutgrowsTheMemoryIsRefused() {
    String columns = String.join(", ", Collections.nCopies(300, "s"));
    String query =
        "SELECT " + columns + " FROM (SELECT sequence_at(locus) AS s FROM regions LIMIT 1)";

    assertEquals(
        ErrorCode.TOO_LARGE, assertThrows(SeqshardException.class, () -> batchSizes(query)).code());
  }

  private static List<Integer> batchSizes(String query) {
    var genes = InputFile.ofText("t.bed", ("a\t0\t" + LETTERS + "\n").repeat(GENES));
    var fasta = InputFile.ofText("s.fa", ">a\n" + "ACGT".repeat(LETTERS / 4));
    var sample =
        new SampleInput(
            "s",
            List.of(),
            Map.of(),
            fasta,
            Map.of("gene", new TrackInput(genes, RegionOptions.DEFAULT)));
    var sql = new Sql(Sql.Mode.REFERENCE, new MemoryBudget(64 << 20, 64 << 20));
    List<Integer> sizes = new ArrayList<>();
    try (var engine = new Reference(List.of(sample));
        RowSource rows = sql.run(Query.of(query), engine, new Cancellation()).rows()) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        sizes.add(batch.rows());
      }
    }
    return sizes;
  }
}
