package org.seqshard.tools.client;

import com.google.common.collect.Maps;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;

/** Loads one batch: uploads its files across the cluster, and commits them as one version. */
public final class Loader {
  /** A round fails only if a node loses its uploads during it. */
  private static final int ROUNDS = 10;

  /** Enough to fill a link when each node takes its uploads slowly, beside queries. */
  private static final int FEWEST_STREAMS = 16;

  private final Client client;
  private final Progress progress;
  private final Uploader uploader;
  private final Map<String, Change.Sample> uploaded = new ConcurrentHashMap<>();
  private final Queue<String> uploads = new ConcurrentLinkedQueue<>();

  /** Without a FASTA file, it amends a stored sample. */
  private record Row(
      String name,
      @Nullable InputFile fasta,
      @Nullable List<String> tags,
      Map<String, String> attributes,
      Map<String, TrackInput> tracks) {
    long bytes() {
      return (fasta == null ? 0 : fasta.bytes()) + Loader.bytes(tracks);
    }
  }

  private Loader(Client client, Progress progress) {
    this.client = client;
    this.progress = progress;
    this.uploader = new Uploader(client, progress);
  }

  public static Outcome load(Client client, List<SampleInput> samples) {
    return load(client, samples, false, Progress.SILENT);
  }

  /**
   * Returns once the batch is acknowledged. After any failure but OUTCOME_UNKNOWN, nothing was
   * loaded.
   *
   * @param replace whether stored samples of the same names give way
   */
  public static Outcome load(
      Client client, List<SampleInput> samples, boolean replace, Progress progress) {
    return run(client, rows(samples), replace, progress);
  }

  private static List<Row> rows(List<SampleInput> samples) {
    return samples.stream()
        .map(s -> new Row(s.name(), s.fasta(), s.tags(), s.attributes(), s.tracks()))
        .toList();
  }

  /** Like {@link #load}, for samples that are stored already. */
  public static Outcome amend(
      Client client, List<Amendment> amendments, boolean replace, Progress progress) {
    var rows =
        amendments.stream().map(a -> new Row(a.name(), null, a.tags(), a.attributes(), a.tracks()));
    return run(client, rows.toList(), replace, progress);
  }

  private static Outcome run(Client client, List<Row> samples, boolean replace, Progress progress) {
    checkLimits(samples);
    var loader = new Loader(client.widened(), progress);
    try {
      return loader.load(samples, replace);
    } catch (SeqshardException e) {
      if (e.code().httpStatus() < 500) {
        loader.discardUploads();
      }
      throw e;
    }
  }

  /** Refuses a batch that no cluster would take, before any of it is sent. */
  static void check(List<SampleInput> samples) {
    checkLimits(rows(samples));
  }

  private static void checkLimits(List<Row> rows) {
    var unsent =
        rows.stream()
            .map(
                row ->
                    new Change.Sample(
                        row.name(),
                        null,
                        row.tags(),
                        row.attributes(),
                        Maps.transformValues(row.tracks(), _ -> "")));
    ChangeRules.check(new Change(unsent.toList(), false, null));
  }

  /** The bytes that a load of these samples sends. */
  public static long bytes(List<SampleInput> samples) {
    return samples.stream().mapToLong(s -> s.fasta().bytes() + bytes(s.tracks())).sum();
  }

  public static long bytes(Map<String, TrackInput> tracks) {
    return tracks.values().stream().mapToLong(track -> track.file().bytes()).sum();
  }

  private Outcome load(List<Row> samples, boolean replace) {
    List<Row> missing = samples;
    for (int round = 1; ; round++) {
      try {
        uploadAll(missing);
        progress.committing();
        return client.commit(
            new Change(samples.stream().map(s -> uploaded.get(s.name())).toList(), replace, null));
      } catch (SeqshardException e) {
        if (e.code() == ErrorCode.UPLOAD_LOST && round < ROUNDS) {
          forget(e.details().get("uploads") instanceof List<?> lost ? lost : List.copyOf(uploads));
          missing = samples.stream().filter(s -> !uploaded.containsKey(s.name())).toList();
          progress.remark(
              "A node lost %d samples' files. Sending them again.".formatted(missing.size()));
          progress.sent(-missing.stream().mapToLong(Row::bytes).sum());
        } else {
          // A commit of an earlier round may have been made before its node died.
          throw round > 1 && e.code().httpStatus() == 503 ? Client.unknown(e) : e;
        }
      }
    }
  }

  private void uploadAll(List<Row> samples) {
    int threads = Math.max(FEWEST_STREAMS, Runtime.getRuntime().availableProcessors());
    var _ = InParallel.map(samples, Math.min(threads, 4 * client.nodes().size()), this::upload);
  }

  private Change.Sample upload(Row sample) {
    Change.Sample staged = uploader.onSomeNode(node -> uploadTo(node, sample));
    uploaded.put(sample.name(), staged);
    return staged;
  }

  private Change.Sample uploadTo(URI node, Row sample) {
    String genome = null;
    if (sample.fasta() != null) {
      genome = uploader.genome(node, sample.fasta()).upload();
      uploads.add(genome);
    }
    TrackTarget target =
        genome == null
            ? new TrackTarget.OfSample(sample.name())
            : new TrackTarget.OfUpload(genome, sample.name());
    Map<String, String> tracks = new HashMap<>();
    sample
        .tracks()
        .forEach(
            (name, track) -> {
              String upload = uploader.track(node, sample.name(), track, target).upload();
              uploads.add(upload);
              tracks.put(name, upload);
            });
    return new Change.Sample(sample.name(), genome, sample.tags(), sample.attributes(), tracks);
  }

  private void forget(List<?> lost) {
    uploaded
        .values()
        .removeIf(
            s ->
                (s.genome() != null && lost.contains(s.genome()))
                    || s.tracks().values().stream().anyMatch(lost::contains));
  }

  private void discardUploads() {
    if (uploads.isEmpty()) {
      return;
    }
    try {
      client.send(Call.post("/v1/uploads/discard", uploads)).close();
    } catch (SeqshardException e) {
      progress.remark(
          "The files sent so far stay on the nodes until they expire: " + e.getMessage());
    }
  }
}
