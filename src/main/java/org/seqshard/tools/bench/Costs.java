package org.seqshard.tools.bench;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/** Asks a loaded cluster one census at a time, and reads from its nodes what CPU time they took. */
public final class Costs {
  private static final String CPU_METRIC = "process_cpu_time_ns_total ";

  private final Client client;
  private final Cohort cohort;
  private final Motifs motifs;
  private final List<Integer> checked;
  private final List<String> checkedNames;
  private final List<URI> nodes;

  /** Means over some censuses. The CPU time is that of all nodes, whatever they did meanwhile. */
  public record Cost(int censuses, double hits, double cpuMillis, double waitMillis) {}

  public Costs(Client client, Cohort cohort, int checkedSamples) throws IOException {
    List<Integer> loaded = LoadGenerator.loadedSamples(client, cohort);
    this.client = client;
    this.cohort = cohort;
    this.motifs = new Motifs(cohort, loaded.size());
    Collections.shuffle(loaded);
    this.checked = loaded.stream().limit(checkedSamples).toList();
    this.checkedNames = checked.stream().map(Cohort::name).toList();
    this.nodes = List.of(client.settle(Call.get("/v1/nodes"), URI[].class));
  }

  /** Of one copy. */
  public double bytesABase() {
    ClusterStatus status = client.settle(Call.get("/v1/status"), ClusterStatus.class);
    return status.ranges().stream().mapToDouble(ClusterStatus.Range::bytes).sum() / status.bases();
  }

  /** Warms up for so long, then measures whole rounds of the motifs for at least as long. */
  public Cost measure(CostCase kind, long seed, Duration length) throws IOException {
    var random = new SplittableRandom(seed);
    List<String> asked =
        Stream.generate(() -> kind.draw().apply(motifs, random)).limit(kind.motifs()).toList();
    List<int[]> right = new ArrayList<>();
    for (int sample : checked) {
      right.add(CensusCounter.count(cohort.sample(sample), kind.track(), asked));
    }
    long warm = System.nanoTime() + length.toNanos();
    for (int i = 0; System.nanoTime() < warm; i = (i + 1) % asked.size()) {
      var _ = client.query(kind.sql(asked.get(i), checkedNames)).bytes();
    }
    double cpuBefore = cpuNanos();
    int censuses = 0;
    double hits = 0;
    double waitNanos = 0;
    for (long end = System.nanoTime() + length.toNanos();
        censuses == 0 || censuses % asked.size() != 0 || System.nanoTime() < end;
        censuses++) {
      int motif = censuses % asked.size();
      String sql = kind.sql(asked.get(motif), checkedNames);
      long start = System.nanoTime();
      String tsv = client.query(sql).text();
      waitNanos += (double) (System.nanoTime() - start);
      hits += check(tsv, kind, sql, right.stream().mapToInt(counts -> counts[motif]).toArray());
    }
    double cpuNanos = cpuNanos() - cpuBefore;
    return new Cost(
        censuses, hits / censuses, cpuNanos / censuses / 1e6, waitNanos / censuses / 1e6);
  }

  /** Returns the hits of all samples, and throws unless the checked ones have those expected. */
  private long check(String tsv, CostCase kind, String sql, int[] expected) {
    long all = 0;
    long[] found = new long[expected.length];
    for (int line = tsv.indexOf('\n') + 1, end; line < tsv.length(); line = end + 1) {
      end = tsv.indexOf('\n', line);
      int tab = tsv.indexOf('\t', line);
      long hits = kind.lists() ? 1 : Long.parseLong(tsv, tab + 1, end, 10);
      int place = checkedNames.indexOf(tsv.substring(line, tab));
      if (place >= 0) {
        found[place] += hits;
      }
      all += hits;
    }
    for (int place = 0; place < expected.length; place++) {
      if (found[place] != expected[place]) {
        throw new SeqshardException(
            ErrorCode.INTERNAL,
            "%s has %d hits, not %d, for %s"
                .formatted(checkedNames.get(place), expected[place], found[place], sql));
      }
    }
    return all;
  }

  private double cpuNanos() {
    return nodes.stream()
        .flatMap(node -> client.send(node, Call.get("/metrics")).text().lines())
        .filter(line -> line.startsWith(CPU_METRIC))
        .mapToDouble(line -> Double.parseDouble(line.substring(CPU_METRIC.length())))
        .sum();
  }
}
