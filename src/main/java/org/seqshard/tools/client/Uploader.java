package org.seqshard.tools.client;

import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.common.api.TrackReceipt;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.tools.client.Destinations.Turn;
import org.seqshard.tools.client.GenomeCoder.Coded;

/** Sends each sample's files to some node, and to another if that one fails. Thread-safe. */
final class Uploader implements AutoCloseable {
  private final Client client;
  private final Progress progress;
  private final GenomeCoder coder;
  private final Destinations destinations;

  /** For a sender of about so many genomes. */
  Uploader(Client client, int genomes, Progress progress) {
    this.client = client;
    this.progress = progress;
    this.coder = new GenomeCoder(genomes, progress);
    this.destinations = new Destinations(client.nodes(), genomes);
  }

  /** Tells of each receipt as it comes, since a later file may be refused. */
  SampleFiles.Sent upload(SampleFiles sample, Consumer<String> receipts) {
    InputFile fasta = sample.fasta();
    while (true) {
      try (Coded coded = fasta == null ? null : coder.code(fasta)) {
        try {
          return onSomeNode(coded, turn -> upload(turn, sample, coded, receipts));
        } catch (SeqshardException e) {
          if (fasta == null || coded == null || !coded.template().isPurged()) {
            throw e;
          }
          progress.sent(-fasta.bytes());
        }
      }
    }
  }

  private SampleFiles.Sent onSomeNode(@Nullable Coded coded, Function<Turn, SampleFiles.Sent> job) {
    var retries = client.retries();
    while (true) {
      SeqshardException failure;
      try (Turn turn = destinations.take(coded == null ? null : coded.template())) {
        try {
          turn.bringTemplate(client, progress);
          return job.apply(turn);
        } catch (SeqshardException e) {
          failure = e;
          if (e.code() == ErrorCode.UPLOAD_LOST) {
            turn.lostTemplate();
            failure = new SeqshardException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
          } else if (e.code().httpStatus() == 503) {
            turn.avoid();
          }
        }
      }
      retries.pauseOrThrow(failure);
    }
  }

  private SampleFiles.Sent upload(
      Turn turn, SampleFiles sample, @Nullable Coded coded, Consumer<String> receipts) {
    long done = 0;
    try {
      String genome = null;
      if (sample.fasta() != null) {
        genome = genome(turn, sample.fasta(), coded).upload();
        receipts.accept(genome);
        done += coded == null ? sample.fasta().bytes() : 0;
      }
      Call call =
          Call.post("/v1/uploads/track").with("genome", genome).with("sample", sample.name());
      Map<String, String> tracks = new HashMap<>();
      for (var track : sample.tracks().entrySet()) {
        String receipt = track(turn.node(), call, sample.name(), track.getValue());
        receipts.accept(receipt);
        tracks.put(track.getKey(), receipt);
        done += track.getValue().file().bytes();
      }
      return new SampleFiles.Sent(genome, tracks);
    } catch (SeqshardException e) {
      progress.sent(-done);
      throw e;
    }
  }

  private GenomeReceipt genome(Turn turn, InputFile fasta, @Nullable Coded coded) {
    Call call = Call.post("/v1/uploads/packed-genome").with("file", fasta.name());
    if (coded != null) {
      Call delta = call.with("template", coded.template().name()).with("second", turn.second());
      return client
          .send(turn.node(), delta.sending(coded.pieces().read()))
          .json(GenomeReceipt.class);
    }
    return WatchedFile.read(
        fasta,
        progress,
        in -> {
          try (var pieces = new PackingStream(in, fasta.name())) {
            return client.send(turn.node(), call.sending(() -> pieces)).json(GenomeReceipt.class);
          }
        });
  }

  private String track(URI node, Call call, String sample, TrackInput track) {
    Call upload = call.with("options", track.options().encode()).with("file", track.file().name());
    TrackReceipt receipt =
        WatchedFile.read(
            track.file(),
            progress,
            in -> client.send(node, upload.sending(() -> in)).json(TrackReceipt.class));
    Remarks.on(sample, track.file(), receipt.regions(), receipt.skipped())
        .forEach(progress::remark);
    return receipt.upload();
  }

  @Override
  public void close() {
    coder.close();
  }
}
