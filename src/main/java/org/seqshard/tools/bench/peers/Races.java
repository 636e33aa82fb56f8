package org.seqshard.tools.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.Quantiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.tools.bench.Census;
import org.seqshard.tools.bench.NodeConnection;
import org.seqshard.tools.bench.peers.Figure.Work;
import org.seqshard.tools.bench.peers.MeteredCluster.Mean;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/** The queries that both sides answer, while both hold the same samples. */
final class Races {
  private static final int BATCH_MOTIFS = 10_000;
  private static final int MAX_BATCHES = 10;
  private static final int REPEAT_MOTIFS = 20;
  private static final int CENSUSES = 31;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String HITS = "SELECT sample, motif, strand, chrom, chrom_start";

  private final MeteredCluster cluster;
  private final Baseline baseline;
  private final Motifs motifs;
  private final Duration time;
  private final int samples;
  private final int bowtieSamples;

  /** Each race draws from the start, so it asks the same whichever others are run. */
  private final long seed;

  /** Each of our queries warms up for the time, and is then measured for about as long. */
  Races(MeteredCluster cluster, Baseline baseline, Cohort cohort, int samples, Duration time) {
    this.cluster = cluster;
    this.baseline = baseline;
    this.samples = samples;
    this.bowtieSamples = baseline.samples().size();
    this.motifs = new Motifs(cohort, samples);
    this.time = time;
    this.seed = cohort.spec().seed();
  }

  /** No batch is asked twice: neither those of the warm-up nor those that are measured. */
  Figure motifBatches() throws IOException {
    var random = new SplittableRandom(seed);
    Supplier<List<String>> fresh = () -> distinct(BATCH_MOTIFS, () -> motifs.singleCopy(random));
    List<Question> batches = new ArrayList<>();
    double bowtie = 0;
    long asked = 0;
    while (batches.size() < Math.min(MAX_BATCHES, time.toSeconds())) {
      List<String> batch = fresh.get();
      bowtie += baseline.search(batch) * samples / bowtieSamples;
      batches.add(question("a batch of motifs", HITS + matching(batch), baseline.hits()));
      asked += batch.size();
    }
    cluster.ask(
        during(() -> new Question("the warm-up", HITS + matching(fresh.get()), RowSet.NONE, 0)));
    double ours = cluster.ask(batches.iterator()).cpuSeconds() * batches.size();
    return new Figure(Work.MOTIF_BATCH, samples, 1e6 * ours / asked, 1e6 * bowtie / asked);
  }

  List<Figure> repeats() throws IOException {
    var random = new SplittableRandom(seed);
    List<String> batch = distinct(REPEAT_MOTIFS, () -> motifs.repeat(random));
    double bowtieSeconds = baseline.search(batch);
    Question hits = question("listed repeats", HITS + matching(batch), baseline.hits());
    String count = "SELECT sample, count(*)" + matching(batch) + " GROUP BY sample";
    Mean counting = measure(question("counted repeats", count, baseline.counts()));
    Mean listing = measure(hits);
    double bowtie = 1e9 * bowtieSeconds / hits.expected().rows();
    double nanosAHit = 1e9 / listing.rows();
    return List.of(
        new Figure(Work.REPEATS_COUNTED, samples, counting.cpuSeconds() * nanosAHit, bowtie),
        new Figure(Work.REPEATS_LISTED, samples, listing.cpuSeconds() * nanosAHit, bowtie));
  }

  /** The median wait over motifs that were never asked before. Both sides' files are in memory. */
  Figure oneCensus() throws IOException {
    var random = new SplittableRandom(seed);
    List<Census> censuses = Stream.generate(() -> freshCensus(random)).limit(CENSUSES).toList();
    List<Shell.Run> pipelines = new ArrayList<>();
    for (Census census : censuses) {
      pipelines.add(baseline.census(census));
    }
    List<Double> ours = new ArrayList<>();
    Client client = cluster.client();
    try (var node = new NodeConnection(client.nodes().getFirst(), client.credentials(), PATIENCE)) {
      long warm = System.nanoTime() + time.multipliedBy(2).toNanos();
      while (System.nanoTime() < warm) {
        var _ = node.query(freshCensus(random).sql(), PATIENCE.toSeconds(), () -> false);
      }
      for (int i = 0; i < CENSUSES; i++) {
        String sql = censuses.get(i).sql();
        long start = System.nanoTime();
        NodeConnection.Reply reply = node.query(sql, PATIENCE.toSeconds(), () -> false);
        ours.add((System.nanoTime() - start) / 1e6);
        if (reply.status() != 200) {
          throw new IllegalStateException("A census failed: " + reply.body());
        }
        var digest = new AnswerDigest(bowtieSamples);
        digest.write(reply.body().getBytes(UTF_8));
        digest.digested().require(RowSet.of(pipelines.get(i).output().lines()), sql);
      }
    }
    List<Double> theirs = pipelines.stream().map(run -> 1e3 * run.waitSeconds()).toList();
    return new Figure(
        Work.ONE_CENSUS,
        samples,
        Quantiles.median().compute(ours),
        bowtieSamples < samples ? null : Quantiles.median().compute(theirs));
  }

  private Census freshCensus(SplittableRandom random) {
    String motif = motifs.singleCopyIn(Cohort.PROMOTER, random);
    return new Census(Census.Kind.FRESH, motif, Cohort.PROMOTER, List.of());
  }

  Figure regionJoin() throws IOException {
    double millions = (baseline.gather(Cohort.PEAK) + baseline.gather(Cohort.GENE)) / 1e6;
    double bedtools = baseline.join(Cohort.PEAK, Cohort.GENE);
    String sql =
        """
        SELECT a.sample, count(*) FROM regions a JOIN regions b ON overlapping(a.locus, b.locus)
        WHERE a.track = 'peak' AND b.track = 'gene' GROUP BY a.sample""";
    Mean ours =
        measure(new Question("the region join", sql, RowSet.of(baseline.pairCounts()), samples));
    return new Figure(Work.REGION_JOIN, samples, millions / ours.cpuSeconds(), millions / bedtools);
  }

  private Question question(String work, String sql, Stream<String> bowtieRows) {
    return new Question(work, sql, RowSet.of(bowtieRows), bowtieSamples);
  }

  private Mean measure(Question question) throws IOException {
    cluster.ask(during(() -> question));
    return cluster.ask(during(() -> question));
  }

  private Iterator<Question> during(Supplier<Question> questions) {
    long end = System.nanoTime() + time.toNanos();
    return Stream.iterate(questions.get(), _ -> System.nanoTime() < end, _ -> questions.get())
        .iterator();
  }

  /** Fewer than were drawn if some came twice. */
  private static List<String> distinct(int drawn, Supplier<String> motif) {
    return Stream.generate(motif).limit(drawn).distinct().toList();
  }

  private static String matching(List<String> motifs) {
    return " FROM matches WHERE mismatches <= 2 AND motif IN ('"
        + String.join("','", motifs)
        + "')";
  }
}
