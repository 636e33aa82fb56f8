package org.seqshard.tools.bench.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.tools.bench.LoadGenerator;
import org.seqshard.tools.bench.Report;
import org.seqshard.tools.bench.Schedule;
import org.seqshard.tools.bench.peers.Figure.Work;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortFiles;

/** Takes a new cluster through the whole comparison, giving each figure as it is known. */
public final class Comparison {
  private static final int BATCH_SAMPLES = 200;
  private static final int CENSUSES_A_SECOND = 1000;
  private static final int TRAFFIC_TIMES = 3;

  /**
   * What to compare.
   *
   * @param peerSamples how many both sides search
   * @param bowtieSamples how many of those bowtie really does; its cost is scaled up to all
   * @param samples how many there are after all loads
   */
  public record Plan(
      Set<Race> races, int peerSamples, int bowtieSamples, int samples, Duration time) {
    boolean hasAny(Race... some) {
      return Stream.of(some).anyMatch(races::contains);
    }
  }

  private final MeteredCluster cluster;
  private final Cohort cohort;
  private final Plan plan;
  private final Consumer<Figure> figures;
  private final Baseline baseline;
  private @Nullable Double bowtieMegabasesASecond;
  private @Nullable Double bowtieBytesABase;
  private int loaded;

  /** Writes the first samples into the folder, and has both sides index those files. */
  public Comparison(
      MeteredCluster cluster, Cohort cohort, Plan plan, Path folder, Consumer<Figure> figures)
      throws IOException {
    this.cluster = cluster;
    this.cohort = cohort;
    this.plan = plan;
    this.figures = figures;
    Path sheet = CohortFiles.write(cohort, 0, plan.peerSamples, folder);
    baseline =
        new Baseline(
            new Shell(folder),
            IntStream.range(0, plan.bowtieSamples).mapToObj(Cohort::name).toList());
    cluster.load(SampleSheet.read(sheet).samples());
    loaded = plan.peerSamples;
    if (plan.hasAny(Race.MOTIFS, Race.CENSUS, Race.REPEATS, Race.LOAD, Race.SIZE)) {
      double seconds = baseline.buildIndexes();
      double bases = (double) cluster.settled().bases() * plan.bowtieSamples / loaded;
      bowtieMegabasesASecond = bases / 1e6 / seconds;
      bowtieBytesABase = baseline.indexBytes() / bases;
    }
  }

  public void run() throws IOException {
    var _ = cluster.settled();
    var races = new Races(cluster, baseline, cohort, plan.peerSamples, plan.time);
    if (plan.hasAny(Race.MOTIFS)) {
      figures.accept(races.motifBatches());
    }
    if (plan.hasAny(Race.CENSUS)) {
      figures.accept(races.oneCensus());
    }
    if (plan.hasAny(Race.REPEATS)) {
      races.repeats().forEach(figures);
    }
    if (plan.hasAny(Race.JOIN)) {
      figures.accept(races.regionJoin());
    }
    if (plan.hasAny(Race.LOAD, Race.TRAFFIC, Race.SIZE)) {
      growTo(plan.samples);
    }
    if (plan.hasAny(Race.TRAFFIC)) {
      serveTraffic(plan.time.multipliedBy(TRAFFIC_TIMES));
    }
    if (plan.hasAny(Race.SIZE)) {
      weigh();
    }
  }

  /** Streams further batches, so our side also pays for making the samples. */
  private void growTo(int samples) {
    while (loaded < samples) {
      int batch = Math.min(BATCH_SAMPLES, samples - loaded);
      long before = cluster.settled().bases();
      double seconds = cluster.load(cohort.samples(loaded, loaded + batch));
      double megabases = (cluster.settled().bases() - before) / 1e6;
      loaded += batch;
      figures.accept(new Figure(Work.LOAD, batch, megabases / seconds, bowtieMegabasesASecond));
    }
  }

  private void weigh() {
    Work work = cohort.spec().unrelated() ? Work.UNRELATED_SIZE : Work.RELATED_SIZE;
    figures.accept(new Figure(work, loaded, cluster.bytesABase(), bowtieBytesABase));
  }

  /** The warm-up is a run of its own, so that its CPU time is left out. */
  private void serveTraffic(Duration time) throws IOException {
    try (LoadGenerator warmUp = generator(time, 1)) {
      warmUp.run(_ -> {});
      requireRight(warmUp);
    }
    try (LoadGenerator measured = generator(time, 2)) {
      var report = new Report(measured.measuredFromMicros(0));
      double before = cluster.cpuSeconds();
      measured.run(report::add);
      double seconds = cluster.cpuSeconds() - before;
      requireRight(measured);
      if (!report.errors().isEmpty()) {
        throw new IllegalStateException("Some censuses failed: " + report.errors());
      }
      figures.accept(new Figure(Work.TRAFFIC, loaded, report.requests() / seconds, null));
    }
  }

  private LoadGenerator generator(Duration time, long seed) throws IOException {
    var schedule =
        new Schedule(
            List.of(CENSUSES_A_SECOND),
            Duration.ZERO,
            time,
            Schedule.USUAL_CONNECTIONS,
            Duration.ofMillis(Schedule.USUAL_PATIENCE_MILLIS),
            Schedule.USUAL_CHECKED_SAMPLES,
            seed,
            Schedule.Share.ALL);
    return new LoadGenerator(cluster.client(), cohort, schedule);
  }

  private static void requireRight(LoadGenerator generator) {
    List<String> wrong = generator.verify().wrong();
    if (!wrong.isEmpty()) {
      throw new IllegalStateException("Wrong answer: " + wrong.getFirst());
    }
  }
}
