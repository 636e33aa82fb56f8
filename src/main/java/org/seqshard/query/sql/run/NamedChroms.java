package org.seqshard.query.sql.run;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.index.filter.Conjuncts;
import org.seqshard.wire.Field;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/**
 * The chroms that a query names, which the version must know. A row on a chrom proves it for free,
 * so the engine is asked only about those still unproved when the answer's first rows are ready.
 */
public final class NamedChroms {
  private final Set<String> unproved = new LinkedHashSet<>();
  private final BitSet scannedSamples = new BitSet();

  public void add(String chrom) {
    unproved.add(chrom);
  }

  void willRun(Scan scan) {
    if (!unproved.isEmpty()) {
      scannedSamples.or(Dataset.toIds(scan.getSamples()));
    }
  }

  void gaveRows(Scan scan) {
    if (!unproved.isEmpty()) {
      prove(scan.getLeft());
      prove(scan.getJoin().getRight());
    }
  }

  private void prove(Source side) {
    Conjuncts.allowed(side.getFilter(), Field.CHROM)
        .filter(chroms -> chroms.size() == 1)
        .ifPresent(chroms -> unproved.remove(chroms.getFirst()));
  }

  /** The same rows. An unknown chrom is thrown from here. */
  public RowSource checked(RowSource rows, Engine engine) {
    if (unproved.isEmpty()) {
      return rows;
    }
    RowBatch first = rows.next();
    if (!unproved.isEmpty()) {
      engine.requireChroms(List.copyOf(unproved), scannedSamples);
      unproved.clear();
    }
    return new RowSource() {
      private boolean started;

      @Override
      public @Nullable RowBatch next() {
        boolean isFirst = !started;
        started = true;
        return isFirst ? first : rows.next();
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }
}
