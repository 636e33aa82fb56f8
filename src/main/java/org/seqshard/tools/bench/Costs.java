package org.seqshard.tools.bench;

import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.seqshard.common.InParallel;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.bench.Question.Hits;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/** Asks a loaded cluster one question at a time, and reads what CPU time its nodes took. */
public final class Costs {
  private static final String CPU_METRIC = "process_cpu_time_ns_total ";
  private static final int READINGS_AT_ONCE = 64;

  private final Client client;
  private final Motifs motifs;
  private final List<Integer> checked;
  private final List<String> checkedNames;
  private final List<URI> nodes;
  private final Set<Counts.Count> counts = new LinkedHashSet<>();

  /**
   * Means over some questions.
   *
   * @param hits or the rows of a listing
   * @param cpuMillis of all nodes, whatever they did meanwhile
   * @param seconds for which that CPU time was taken, for each question
   * @param firstMillis the wait for the first question of the warm-up
   */
  public record Cost(
      int asked,
      double hits,
      double cpuMillis,
      double seconds,
      double waitMillis,
      double firstMillis) {}

  private record Answered(long hits, long waitNanos) {}

  private record Reading(double cpuNanos, long atNanos) {}

  public Costs(Client client, Cohort cohort, int checkedSamples) {
    var loaded = LoadedSamples.of(client, cohort);
    this.client = client;
    this.motifs = new Motifs(cohort, loaded.numbers().size());
    this.checked = loaded.draw(checkedSamples, ThreadLocalRandom.current().nextLong(), _ -> true);
    this.checkedNames = checked.stream().map(Cohort::name).toList();
    this.nodes = List.of(client.settle(Call.get("/v1/nodes"), URI[].class));
    // The first reading shakes hands with every node.
    var _ = read();
  }

  /** Of one copy. */
  public double bytesABase() {
    ClusterStatus status = client.settle(Call.get("/v1/status"), ClusterStatus.class);
    return status.ranges().stream().mapToDouble(ClusterStatus.Range::bytes).sum() / status.bases();
  }

  /** The cores that all nodes keep busy while nothing but their CPU time is asked. */
  public double idleCores(Duration length) {
    Reading before = read();
    LockSupport.parkNanos(length.toNanos());
    Reading after = read();
    return (after.cpuNanos - before.cpuNanos) / (double) (after.atNanos - before.atNanos);
  }

  /**
   * Warms up for so long, then measures whole rounds of the questions for at least as long. No
   * question may take longer than the limit, and a round is left unfinished once it has passed.
   */
  public Cost measure(CostCase kind, long seed, Duration length, Duration limit) {
    var random = new SplittableRandom(seed);
    List<Question> questions =
        Stream.generate(() -> kind.draw().apply(motifs, random)).limit(kind.questions()).toList();
    long warm = System.nanoTime() + length.toNanos();
    Answered first = ask(kind, questions.getFirst(), limit);
    for (int i = 1; System.nanoTime() < warm; i++) {
      var _ = ask(kind, questions.get(i % questions.size()), limit);
    }
    Reading before = read();
    int asked = 0;
    double hits = 0;
    double waitNanos = 0;
    Duration wanted;
    do {
      Answered answered = ask(kind, questions.get(asked++ % questions.size()), limit);
      hits += (double) answered.hits;
      waitNanos += (double) answered.waitNanos;
      wanted = asked % questions.size() == 0 ? length : length.plus(limit);
    } while (System.nanoTime() - before.atNanos < wanted.toNanos());
    Reading after = read();
    return new Cost(
        asked,
        hits / asked,
        (after.cpuNanos - before.cpuNanos) / asked / 1e6,
        (double) (after.atNanos - before.atNanos) / asked / 1e9,
        waitNanos / asked / 1e6,
        (double) first.waitNanos / 1e6);
  }

  /** Keeps the figures of the checked samples. */
  private Answered ask(CostCase kind, Question question, Duration limit) {
    String sql = kind.lists() ? ((Hits) question).listing(checkedNames) : question.sql();
    long start = System.nanoTime();
    String tsv = client.send(Client.queryCall(sql).with("timeout", limit.toSeconds())).text();
    long waitNanos = System.nanoTime() - start;
    long hits = 0;
    long[] figures = new long[checked.size()];
    for (int line = tsv.indexOf('\n') + 1, end; line < tsv.length(); line = end + 1) {
      end = tsv.indexOf('\n', line);
      int tab = tsv.indexOf('\t', line);
      long figure = kind.lists() ? 1 : question.figure(tsv.substring(tab + 1, end));
      int place = checkedNames.indexOf(tsv.substring(line, tab));
      if (place >= 0) {
        figures[place] += figure;
      }
      hits += question instanceof Hits ? figure : 1;
    }
    for (int place = 0; place < figures.length; place++) {
      counts.add(new Counts.Count(checked.get(place), question, figures[place]));
    }
    return new Answered(hits, waitNanos);
  }

  /** What all answers so far say of the checked samples. Those that agree count once. */
  public Counts counts() {
    return new Counts(List.copyOf(counts));
  }

  private Reading read() {
    double cpuNanos =
        InParallel.map(nodes, READINGS_AT_ONCE, n -> client.send(n, Call.get("/metrics")).text())
            .stream()
            .flatMap(String::lines)
            .filter(line -> line.startsWith(CPU_METRIC))
            .mapToDouble(line -> Double.parseDouble(line.substring(CPU_METRIC.length())))
            .sum();
    return new Reading(cpuNanos, System.nanoTime());
  }
}
