package org.seqshard.index.suffix;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.seqshard.index.dna.Probe;

/**
 * Cuts a probe into the cheapest {@link Seed}s. Only every stride-th position has an entry, so
 * there is one chain of seeds for each phase that a match can have. Thread-safe.
 */
public final class SeedPlanner {
  private static final LoadingCache<SeedCosts, Optional<SeedPlan>> PLANS =
      Caffeine.newBuilder().maximumSize(4096).executor(Runnable::run).build(SeedPlanner::plan);

  private SeedPlanner() {}

  /** Seeds from some part to the probe's end, the earliest first. */
  private record Chain(List<Seed> seeds, double weight) {}

  /**
   * The best plan for the target, however dear it is. There is none if the probe is too short for a
   * part for each mismatch; only a scan finds it then.
   */
  public static Optional<SeedPlan> plan(Probe probe, SeekTarget target) {
    return PLANS.get(SeedCosts.of(probe, target));
  }

  private static Optional<SeedPlan> plan(SeedCosts costs) {
    List<Seed> seeds = new ArrayList<>();
    for (int phase = 0; phase < costs.target().stride(); phase++) {
      Optional<Chain> chain = bestChain(costs, phase);
      if (chain.isEmpty()) {
        return Optional.empty();
      }
      seeds.addAll(chain.get().seeds);
    }
    List<SeedCosts.Cost> each = seeds.stream().map(costs::cost).toList();
    return Optional.of(
        new SeedPlan(
            List.copyOf(seeds),
            costs.target().slack(),
            each.stream().mapToDouble(SeedCosts.Cost::nanos).sum(),
            each.stream().mapToDouble(SeedCosts.Cost::candidates).sum()));
  }

  /** Adds parts from the right, keeping the best chain for each place that one can start at. */
  private static Optional<Chain> bestChain(SeedCosts costs, int phase) {
    List<Integer> starts =
        Stream.iterate(
                phase,
                start -> start < costs.length() && start <= Seed.MAX_START,
                start -> start + costs.target().stride())
            .toList();
    List<Chain> chains =
        starts.stream()
            .map(start -> new Seed(start, 0))
            .map(seed -> new Chain(List.of(seed), costs.weight(seed)))
            .toList();
    for (int part = 0; part < costs.maxMismatches(); part++) {
      List<Chain> later = chains;
      chains = starts.stream().flatMap(start -> bestFrom(start, later, costs).stream()).toList();
    }
    return cheapest(chains.stream());
  }

  private static Optional<Chain> bestFrom(int start, List<Chain> later, SeedCosts costs) {
    List<Chain> longer = new ArrayList<>();
    for (Chain chain : later) {
      Seed next = chain.seeds.getFirst();
      if (next.start() > start) {
        Seed seed = next.precededAt(start);
        List<Seed> seeds = Stream.concat(Stream.of(seed), chain.seeds.stream()).toList();
        longer.add(new Chain(seeds, chain.weight + costs.weight(seed)));
      }
    }
    return cheapest(longer.stream());
  }

  private static Optional<Chain> cheapest(Stream<Chain> chains) {
    return chains.min(Comparator.comparingDouble(Chain::weight));
  }
}
