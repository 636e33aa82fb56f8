package org.seqshard.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.SequenceInputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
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
  private static final String GENOMES = "/v1/uploads/packed-genome";

  /** Larger tracks go to other nodes than the few that have the template, and spare their links. */
  private static final long LEAST_BYTES_APART = 1 << 20;

  /** Proxies commonly take URLs of 8 KiB, and a URL escapes the options once more. */
  private static final int LONGEST_OPTIONS_IN_URL = 2 << 10;

  private final Client client;
  private final Progress progress;
  private final GenomeCoder coder;
  private final Destinations destinations;
  private final ExecutorService spreaders = Executors.newVirtualThreadPerTaskExecutor();

  /** For a sender of about so many genomes. */
  Uploader(Client client, int genomes, Progress progress) {
    this.client = client;
    this.progress = progress;
    this.destinations = new Destinations(client.nodes(), genomes);
    this.coder = new GenomeCoder(genomes, new KeptTemplates(client), destinations, progress);
  }

  /** Tells of each receipt as it comes, since a later file may be refused. */
  SampleFiles.Sent upload(SampleFiles sample, Consumer<String> receipts) {
    var retries = client.retries();
    while (true) {
      var attempt = new Attempt(sample, receipts);
      try {
        return attempt.run();
      } catch (SeqshardException e) {
        attempt.read.takeBack();
        if (e.code() != ErrorCode.UPLOAD_LOST) {
          throw e;
        }
        retries.pauseOrThrow(passing(e));
      }
    }
  }

  /** In the background, since a busy node takes minutes, for which no genome should wait. */
  private void spread(SenderTemplate template) {
    for (Turn turn; (turn = destinations.widen(template).orElse(null)) != null; ) {
      Turn taken = turn;
      try {
        spreaders.execute(() -> bring(taken, template));
      } catch (RejectedExecutionException _) {
        turn.close();
        return;
      }
    }
  }

  private void bring(Turn turn, SenderTemplate template) {
    try (turn) {
      try {
        turn.bringTemplate(client, Progress.SILENT);
      } catch (SeqshardException _) {
        if (!template.isPurged()) {
          turn.avoid();
        }
        return;
      }
    }
    spread(template);
  }

  private static SeqshardException passing(SeqshardException failure) {
    return new SeqshardException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure);
  }

  /** One reading of a sample's genome. It ends with UPLOAD_LOST if another is needed. */
  private final class Attempt {
    private final SampleFiles sample;
    private final Consumer<String> receipts;
    private final BytesRead read = new BytesRead(progress::sent);

    Attempt(SampleFiles sample, Consumer<String> receipts) {
      this.sample = sample;
      this.receipts = receipts;
    }

    SampleFiles.Sent run() {
      InputFile fasta = sample.fasta();
      if (fasta == null) {
        return onSomeNode(null, (turn, own) -> tracks(turn, null, own));
      }
      String genome;
      try (Coded coded = coder.code(fasta, read)) {
        if (coded == null) {
          return onSomeNode(null, (turn, own) -> tracks(turn, whole(turn, fasta, own), own));
        }
        if (Loader.bytes(sample.tracks()) < LEAST_BYTES_APART) {
          return onSomeNode(
              coded.template(), (turn, own) -> tracks(turn, delta(turn, fasta, coded), own));
        }
        genome = onSomeNode(coded.template(), (turn, _) -> delta(turn, fasta, coded));
      }
      return onSomeNode(null, (turn, own) -> tracks(turn, genome, own));
    }

    private <T> T onSomeNode(
        @Nullable SenderTemplate template, BiFunction<Turn, BytesRead, T> job) {
      var retries = client.retries();
      while (true) {
        SeqshardException failure;
        var own = new BytesRead(read);
        try (Turn turn = destinations.take(template)) {
          try {
            turn.bringTemplate(client, progress);
            if (template != null) {
              spread(template);
            }
            return job.apply(turn, own);
          } catch (SeqshardException e) {
            own.takeBack();
            failure = e;
            if (e.code() == ErrorCode.UPLOAD_LOST && template != null && !template.isPurged()) {
              turn.lostTemplate();
              failure = passing(e);
            } else if (e.code().httpStatus() == 503) {
              turn.avoid();
            }
          }
        }
        retries.pauseOrThrow(failure);
      }
    }

    private String delta(Turn turn, InputFile fasta, Coded coded) {
      Call call =
          Call.post(GENOMES)
              .with("template", coded.template().name())
              .with("second", turn.second());
      return genome(turn, fasta, call.sending(coded.pieces().read()));
    }

    private String whole(Turn turn, InputFile fasta, BytesRead own) {
      return WatchedFile.read(
          fasta,
          own,
          in -> {
            try (var pieces = new PackingStream(in, fasta.name())) {
              return genome(turn, fasta, Call.post(GENOMES).sending(() -> pieces));
            }
          });
    }

    private String genome(Turn turn, InputFile fasta, Call call) {
      String receipt =
          client
              .send(turn.node(), call.with("file", fasta.name()))
              .json(GenomeReceipt.class)
              .upload();
      receipts.accept(receipt);
      return receipt;
    }

    private SampleFiles.Sent tracks(Turn turn, @Nullable String genome, BytesRead own) {
      Call call =
          Call.post("/v1/uploads/track").with("genome", genome).with("sample", sample.name());
      Map<String, String> tracks = new HashMap<>();
      sample.tracks().forEach((name, track) -> tracks.put(name, track(turn, call, track, own)));
      return new SampleFiles.Sent(genome, tracks);
    }

    private String track(Turn turn, Call call, TrackInput track, BytesRead own) {
      String options = track.options().encode();
      boolean inUrl = options.length() <= LONGEST_OPTIONS_IN_URL;
      byte[] ahead = inUrl ? new byte[0] : options.getBytes(UTF_8);
      Call upload =
          (inUrl ? call.with("options", options) : call.with("options_bytes", ahead.length))
              .with("file", track.file().name());
      TrackReceipt receipt =
          WatchedFile.read(
              track.file(),
              own,
              in -> {
                var body = new SequenceInputStream(new ByteArrayInputStream(ahead), in);
                return client
                    .send(turn.node(), upload.sending(() -> body))
                    .json(TrackReceipt.class);
              });
      Remarks.on(sample.name(), track.file(), receipt.regions(), receipt.skipped())
          .forEach(progress::remark);
      receipts.accept(receipt.upload());
      return receipt.upload();
    }
  }

  @Override
  public void close() {
    spreaders.shutdownNow();
    spreaders.close();
    coder.close();
  }
}
