package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.DelegatingEnumerator;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;

/**
 * Reads rows ahead, and fetches in one go the letters of the stretch in each one's last column.
 * Batches start small for the sake of LIMIT.
 */
record SequenceFetch(int columns) implements Step {
  private static final int MAX_LETTERS = 4_000_000;
  private static final int FIRST_ROWS = 128;
  private static final int MOST_ROWS = 32_768;
  private static final int BATCH_BYTES = 24 << 20;
  private static final int BYTES_A_ROW = 400;

  /** From a batch if one has it. */
  static String lettersOf(Locus stretch, Execution execution) {
    if (length(stretch) > MAX_LETTERS) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "sequence_at may be asked for %,d letters at a time, and %s has more. Use seqshard export."
              .formatted(MAX_LETTERS, stretch));
    }
    for (Map<Locus, String> batch : execution.sequences().values()) {
      String letters = batch.get(stretch);
      if (letters != null) {
        return letters;
      }
    }
    return execution.engine().sequences(List.of(stretch)).getFirst();
  }

  private static long length(Locus stretch) {
    return stretch.end() - stretch.start();
  }

  @Override
  public Enumerable<@Nullable Object> rows(
      Execution execution, Enumerable<@Nullable Object> input) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        return new Batches(input.enumerator(), execution);
      }
    };
  }

  private final class Batches extends DelegatingEnumerator<@Nullable Object> {
    private final Execution execution;
    private final List<@Nullable Object> rows = new ArrayList<>();
    private int at;
    private int mostRows = FIRST_ROWS;
    private boolean more = true;

    Batches(Enumerator<@Nullable Object> input, Execution execution) {
      super(input);
      this.execution = execution;
    }

    @Override
    public boolean moveNext() {
      if (++at >= rows.size()) {
        fetch();
      }
      return !rows.isEmpty();
    }

    private void fetch() {
      rows.clear();
      at = 0;
      MemoryBudget.Holding holding =
          execution.memory().holdAfresh(SequenceFetch.this, "sequence_at");
      var sizes = new ValueSizes();
      Set<Locus> stretches = new LinkedHashSet<>();
      long bytes = 0;
      while (more && rows.size() < mostRows && bytes < BATCH_BYTES && (more = super.moveNext())) {
        Object row = super.current();
        rows.add(row);
        long held = BYTES_A_ROW;
        for (int column = 0; column < columns; column++) {
          held += sizes.of(Rows.cell(row, column, columns));
        }
        if (Rows.cell(row, columns - 1, columns) instanceof Locus stretch
            && length(stretch) <= MAX_LETTERS
            && stretches.add(stretch)) {
          held += 3 * length(stretch);
        }
        holding.add(held);
        bytes += held;
      }
      mostRows = Math.min(MOST_ROWS, 4 * mostRows);
      Iterator<String> letters = execution.engine().sequences(List.copyOf(stretches)).iterator();
      Map<Locus, String> batch = new HashMap<>();
      stretches.forEach(stretch -> batch.put(stretch, letters.next()));
      execution.sequences().put(SequenceFetch.this, batch);
    }

    @Override
    public @Nullable Object current() {
      return rows.get(at);
    }
  }
}
