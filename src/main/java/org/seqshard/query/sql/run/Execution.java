package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Locus;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.query.sql.scan.Bindings;
import org.seqshard.query.sql.scan.BoundScan;
import org.seqshard.query.sql.scan.ScanSpec;

/** One run of a plan: its values, its open scans and its memory. For one thread. */
public final class Execution implements Bindings, AutoCloseable {
  private static final int SET_ENTRY_BYTES = 112;

  private final List<@Nullable Object> values;
  private final List<Program> feeds;
  private final List<List<String>> motifRows;
  private final LocusEngine engine;
  private final Cancellation cancellation;
  private final MemoryBudget.Account memory;
  private final IdentityHashMap<ScanSpec, BoundScan> scans = new IdentityHashMap<>(4);
  private final IdentityHashMap<Step, Map<Locus, String>> sequences = new IdentityHashMap<>(2);
  private final Set<RowSource> open = new HashSet<>();
  private final NamedChroms chroms = new NamedChroms();
  private final Map<Integer, List<@Nullable Object>> storedRows = new HashMap<>();
  private final Map<Long, Object> copies = new HashMap<>();
  private MemoryBudget.@Nullable Holding aggregates;

  /** The lifted values fill the first slots, and the feeds fill the rest when first asked. */
  public Execution(
      List<Object> lifted,
      List<Program> feeds,
      List<List<String>> motifRows,
      LocusEngine engine,
      Cancellation cancellation,
      MemoryBudget budget) {
    this.values = new ArrayList<>(lifted);
    feeds.forEach(_ -> values.add(null));
    this.feeds = feeds;
    this.motifRows = motifRows;
    this.engine = engine;
    this.cancellation = cancellation;
    this.memory = budget.new Account();
  }

  @Override
  public Object value(int slot) {
    Object value = values.get(slot);
    if (value == null) {
      value = valuesOf(feeds.get(slot - (values.size() - feeds.size())));
      values.set(slot, value);
    }
    return value;
  }

  private Set<Object> valuesOf(Program feed) {
    Set<Object> found = new LinkedHashSet<>();
    MemoryBudget.Holding holding = memory.holdAfresh(feed, "IN (SELECT ...)");
    RowSource rows = feed.open(this);
    for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
      for (int row = 0; row < batch.rows(); row++) {
        Object value = batch.columns().getFirst().get(row);
        if (value != null && found.add(value)) {
          holding.add(SET_ENTRY_BYTES + value.toString().length());
        }
      }
    }
    return found;
  }

  @Override
  public Dataset dataset() {
    return engine.dataset();
  }

  @Override
  public List<List<String>> motifRows() {
    return motifRows;
  }

  public LocusEngine engine() {
    return engine;
  }

  public NamedChroms chroms() {
    return chroms;
  }

  public BoundScan bound(ScanSpec spec) {
    // Not computeIfAbsent: binding may run a feed, which binds scans of its own.
    BoundScan bound = scans.get(spec);
    if (bound == null) {
      bound = new BoundScan(spec, this);
      scans.put(spec, bound);
      bound.scans().forEach(chroms::willRun);
    }
    return bound;
  }

  RowSource scan(ScanSpec spec) {
    RowSource rows = bound(spec).open(engine, chroms::gaveRows);
    open.add(rows);
    return new RowSource() {
      @Override
      public @Nullable RowBatch next() {
        cancellation.check();
        return rows.next();
      }

      @Override
      public void close() {
        open.remove(rows);
        rows.close();
      }
    };
  }

  /** The letters that each {@link SequenceFetch} has for its present rows. */
  IdentityHashMap<Step, Map<Locus, String>> sequences() {
    return sequences;
  }

  /** The rows of each {@link StoredRows} that has run, by its number. */
  Map<Integer, List<@Nullable Object>> storedRows() {
    return storedRows;
  }

  /** Charges for a call's result, in place of its last one. */
  void holdCopy(long call, long bytes) {
    memory.holdAfresh(copies.computeIfAbsent(call, _ -> new Object()), "A row").add(bytes);
  }

  /** For what aggregates keep beyond their fixed size, which no {@link Guard} can foresee. */
  MemoryBudget.Holding aggregates() {
    if (aggregates == null) {
      aggregates = memory.holdAfresh(this, "An aggregate");
    }
    return aggregates;
  }

  Cancellation cancellation() {
    return cancellation;
  }

  MemoryBudget.Account memory() {
    return memory;
  }

  @Override
  public void close() {
    memory.close();
    open.forEach(RowSource::close);
    open.clear();
  }
}
