package org.seqshard.tools.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.BuildStatus;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.api.Outcome;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleInput;

/** Loads batches: uploads the files of each across the cluster, and commits them as one version. */
public final class Loader implements AutoCloseable {
  /** Counts only rounds whose lost samples have all been sent again before. */
  private static final int ROUNDS = 10;

  private static final int RECEIPTS_A_DISCARD = 10_000;

  /** Enough to fill a link when each node takes its uploads slowly, beside queries. */
  private static final int FEWEST_STREAMS = 16;

  /** A genome is a node's for several times as long as a core takes to code it. */
  private static final int STREAMS_A_CORE = 8;

  private static final Duration ASK_ABOUT_BUILD_EVERY = Duration.ofSeconds(10);

  private final Client client;
  private final Progress progress;
  private final SentSamples notes;
  private final Uploader uploader;
  private final int streams;

  /** Batches that overlap share the streams. */
  private final Semaphore freeStreams;

  /** For about so many genomes in all its batches. */
  public Loader(Client client, int genomes, Progress progress, SentSamples notes) {
    this.client = client.widened();
    this.progress = progress;
    this.notes = notes;
    this.uploader = new Uploader(this.client, genomes, progress);
    this.streams =
        Math.min(
            Math.max(FEWEST_STREAMS, STREAMS_A_CORE * Runtime.getRuntime().availableProcessors()),
            4 * this.client.nodes().size());
    this.freeStreams = new Semaphore(streams, true);
  }

  public static Outcome load(Client client, List<SampleInput> samples) {
    return load(client, samples, false, Progress.SILENT);
  }

  /** Loads one batch, as {@link Batch#commit} does. */
  public static Outcome load(
      Client client, List<SampleInput> samples, boolean replace, Progress progress) {
    try (var loader = new Loader(client, samples.size(), progress, SentSamples.UNNOTED)) {
      return loader.batch(samples).commit(replace);
    }
  }

  /** Changes samples that are stored already, as {@link Batch#commit} does. */
  public static Outcome amend(
      Client client, List<Amendment> amendments, boolean replace, Progress progress) {
    try (var loader = new Loader(client, 0, progress, SentSamples.UNNOTED)) {
      return loader.new Batch(amendments.stream().map(SampleFiles::of).toList()).commit(replace);
    }
  }

  public Batch batch(List<SampleInput> samples) {
    return new Batch(samples.stream().map(SampleFiles::of).toList());
  }

  /** The bytes that a load of these samples reads. */
  public static long bytes(List<SampleInput> samples) {
    return samples.stream().mapToLong(sample -> SampleFiles.of(sample).bytes()).sum();
  }

  public static long bytes(Map<String, TrackInput> tracks) {
    return tracks.values().stream().mapToLong(track -> track.file().bytes()).sum();
  }

  /** Refuses a batch that no cluster would take, before any of it is sent. */
  static void checkLimits(Stream<SampleFiles> samples) {
    List<SampleFiles> all = samples.toList();
    var unsent =
        all.stream()
            .map(
                s ->
                    s.toChange(
                        new SampleFiles.Sent(null, Maps.transformValues(s.tracks(), _ -> ""))));
    ChangeRules.check(new Change(unsent.toList(), false, null));
    Set<RegionOptions> options = Sets.newIdentityHashSet();
    all.forEach(sample -> sample.tracks().values().forEach(track -> options.add(track.options())));
    options.forEach(one -> ChangeRules.checkBytes(one.encode().length(), "of aliases for a track"));
  }

  private Outcome commitWatched(Change change) {
    progress.committing(1);
    Thread watcher = Thread.startVirtualThread(this::watchBuilds);
    try {
      return client.commit(change);
    } finally {
      watcher.interrupt();
      progress.committing(-1);
    }
  }

  private void watchBuilds() {
    try {
      while (true) {
        Thread.sleep(ASK_ABOUT_BUILD_EVERY);
        askAboutBuild().ifPresent(progress::building);
      }
    } catch (InterruptedException _) {
      // The commit has its answer.
    }
  }

  /** Empty if there is none, or no answer: the commit will tell of any failure that matters. */
  private Optional<BuildStatus> askAboutBuild() {
    try {
      return Optional.of(client.send(Call.get("/v1/build")).json(BuildStatus.class))
          .filter(status -> status.total() > 0);
    } catch (SeqshardException _) {
      return Optional.empty();
    }
  }

  /** Samples that become one version. After a failure of the cluster it can be tried again. */
  public final class Batch {
    private final List<SampleFiles> samples;
    private final Map<String, SampleFiles.Sent> sent = new ConcurrentHashMap<>();
    private final Set<String> sentAgain = new HashSet<>();
    private final Queue<String> receipts = new ConcurrentLinkedQueue<>();

    private Batch(List<SampleFiles> samples) {
      checkLimits(samples.stream());
      this.samples = samples;
      samples.forEach(sample -> notes.find(sample).ifPresent(earlier -> resume(sample, earlier)));
      if (!sent.isEmpty()) {
        progress.remark(
            "Going on after the %d samples that were sent before.".formatted(sent.size()));
      }
    }

    private void resume(SampleFiles sample, SampleFiles.Sent earlier) {
      sent.put(sample.name(), earlier);
      receipts.addAll(earlier.receipts());
      progress.skipped(sample.bytes());
    }

    /** Sends the samples that no node has yet. */
    public void upload() {
      upload(() -> {});
    }

    /** The same, and tells when the last sample is under way, so that another batch may follow. */
    public void upload(Runnable allBegun) {
      List<SampleFiles> missing =
          samples.stream().filter(s -> !sent.containsKey(s.name())).toList();
      var unbegun = new AtomicInteger(missing.size());
      Function<SampleFiles, SampleFiles.Sent> inStream =
          sample -> {
            freeStreams.acquireUninterruptibly();
            try {
              if (unbegun.decrementAndGet() == 0) {
                allBegun.run();
              }
              return upload(sample);
            } finally {
              freeStreams.release();
            }
          };
      try {
        var _ = InParallel.map(missing, streams, inStream);
      } catch (SeqshardException e) {
        throw abandonIfRefused(e);
      }
    }

    private SampleFiles.Sent upload(SampleFiles sample) {
      SampleFiles.Sent own = uploader.upload(sample, receipts::add);
      sent.put(sample.name(), own);
      notes.add(sample, own);
      return own;
    }

    /**
     * Uploads what is missing, and returns once the batch is acknowledged. After any failure but
     * OUTCOME_UNKNOWN, nothing was loaded.
     *
     * @param replace whether stored samples of the same names give way
     */
    public Outcome commit(boolean replace) {
      for (int round = 1; ; ) {
        try {
          upload();
          var all = samples.stream().map(s -> s.toChange(requireNonNull(sent.get(s.name()))));
          Outcome outcome = commitWatched(new Change(all.toList(), replace, null));
          samples.forEach(notes::remove);
          return outcome;
        } catch (SeqshardException e) {
          if (e.code() != ErrorCode.UPLOAD_LOST || round == ROUNDS) {
            throw abandonIfRefused(e);
          }
          List<String> lost =
              forget(
                  e.details().get("uploads") instanceof List<?> named
                      ? named
                      : List.copyOf(receipts));
          // All may be gone, as after a purge, and an error names only so many.
          round += sentAgain.addAll(lost) ? 0 : 1;
        }
      }
    }

    /** Returns the names of the samples that have to be sent again. */
    private List<String> forget(List<?> lostReceipts) {
      Set<?> gone = Set.copyOf(lostReceipts);
      List<SampleFiles> lost =
          samples.stream()
              .filter(
                  s ->
                      requireNonNull(sent.get(s.name())).receipts().stream()
                          .anyMatch(gone::contains))
              .toList();
      for (SampleFiles sample : lost) {
        sent.remove(sample.name());
        notes.remove(sample);
        progress.sent(-sample.bytes());
      }
      progress.remark(
          "The nodes lost %d samples' files. Sending them again.".formatted(lost.size()));
      return lost.stream().map(SampleFiles::name).toList();
    }

    /** Uploads that were kept for another try would keep full disks full. */
    private SeqshardException abandonIfRefused(SeqshardException failure) {
      boolean full = failure.code() == ErrorCode.UNAVAILABLE && FullDisk.caused(failure);
      if ((failure.code().httpStatus() < 500 || full) && !receipts.isEmpty()) {
        samples.forEach(notes::remove);
        try {
          for (List<String> some : Iterables.partition(receipts, RECEIPTS_A_DISCARD)) {
            client.send(Call.post("/v1/uploads/discard", some)).close();
          }
        } catch (SeqshardException e) {
          progress.remark(
              "The files sent so far stay on the nodes until they expire: " + e.getMessage());
        }
        receipts.clear();
      }
      return failure;
    }
  }

  @Override
  public void close() {
    uploader.close();
  }
}
