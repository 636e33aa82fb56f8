package org.seqshard.tools.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.ProxyInputStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.common.api.TrackReceipt;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.text.InputFile;

/** Sends files to whichever nodes are least busy with them, avoiding those that failed lately. */
public final class Uploader {
  private static final Duration AVOIDED_FOR = Duration.ofSeconds(30);

  private final Client client;
  private final Progress progress;
  private final List<Destination> destinations = new ArrayList<>();

  /** Some uploads that belong on one node. They start again elsewhere if one fails. */
  public interface Job<T> {
    T run(URI node);
  }

  private static final class Destination {
    final URI node;
    int running;
    int taken;
    long avoidedUntilNanos = System.nanoTime();

    Destination(URI node) {
      this.node = node;
    }
  }

  public Uploader(Client client, Progress progress) {
    this.client = client;
    this.progress = progress;
    client.nodes().forEach(node -> destinations.add(new Destination(node)));
    Collections.shuffle(destinations);
  }

  public <T> T onSomeNode(Job<T> job) {
    var retries = client.retries();
    while (true) {
      Destination destination = take();
      try {
        return job.run(destination.node);
      } catch (SeqshardException e) {
        if (e.code().httpStatus() == 503) {
          avoid(destination);
        }
        retries.pauseOrThrow(e);
      } finally {
        giveBack(destination);
      }
    }
  }

  private synchronized Destination take() {
    long now = System.nanoTime();
    Destination best =
        Collections.min(
            destinations,
            Comparator.<Destination>comparingLong(d -> Math.max(0, d.avoidedUntilNanos - now))
                .thenComparingInt(d -> d.running)
                .thenComparingInt(d -> d.taken));
    best.running++;
    best.taken++;
    return best;
  }

  private synchronized void giveBack(Destination destination) {
    destination.running--;
  }

  private synchronized void avoid(Destination destination) {
    destination.avoidedUntilNanos = System.nanoTime() + AVOIDED_FOR.toNanos();
  }

  public GenomeReceipt genome(URI node, InputFile fasta) {
    Call call = Call.post("/v1/uploads/packed-genome");
    return send(node, call, fasta, in -> new PackingStream(in, fasta.name()), GenomeReceipt.class);
  }

  public TrackReceipt track(URI node, String sample, TrackInput track, TrackTarget target) {
    Call call =
        switch (target) {
          case TrackTarget.OfUpload(String upload, _) ->
              Call.post("/v1/uploads/track").with("genome", upload).with("sample", sample);
          case TrackTarget.OfSample(String name) ->
              Call.post("/v1/uploads/track").with("sample", name);
        };
    TrackReceipt receipt =
        send(
            node,
            call.with("options", track.options().encode()),
            track.file(),
            in -> in,
            TrackReceipt.class);
    Remarks.on(sample, track.file(), receipt.regions(), receipt.skipped())
        .forEach(progress::remark);
    return receipt;
  }

  private <T> T send(
      URI node,
      Call call,
      InputFile file,
      IOFunction<InputStream, InputStream> encoding,
      Class<T> receipt) {
    try (var in = new Watched(file)) {
      try (InputStream body = encoding.apply(in)) {
        var upload =
            new Call(call.method(), call.target(), BodyPublishers.ofInputStream(() -> body));
        return client.send(node, upload.with("file", file.name())).json(receipt);
      } catch (SeqshardException e) {
        progress.sent(-in.bytes);
        throw e;
      }
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  static SeqshardException unreadable(InputFile file, IOException cause) {
    return new SeqshardException(
        ErrorCode.BAD_INPUT, file.name() + ": cannot be read: " + cause + ".", cause);
  }

  /** Reports progress, and tells a fault of the file from one of the network. */
  private final class Watched extends ProxyInputStream {
    private final InputFile file;
    private long bytes;

    Watched(InputFile file) throws IOException {
      super(file.open());
      this.file = file;
    }

    @Override
    protected void afterRead(int length) {
      if (length > 0) {
        bytes += length;
        progress.sent(length);
      }
    }

    @Override
    protected void handleIOException(IOException e) {
      throw unreadable(file, e);
    }
  }
}
