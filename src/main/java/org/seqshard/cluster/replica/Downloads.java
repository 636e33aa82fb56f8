package org.seqshard.cluster.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.seqshard.cluster.replica.FileService.CHUNK_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ChunkRequest;
import org.seqshard.wire.FileChunk;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.FileTransferGrpc;

/** Reads a file from one node. Each chunk is a call, which gives flow control and a deadline. */
record Downloads(Peers peers, Predicate<String> isUp) {
  private static final int CHUNKS_IN_FLIGHT = 3;
  private static final int CHUNK_DEADLINE_SECONDS = 20;
  private static final int SHOWN_FAILURES = 3;
  private static final int LIVENESS_POLL_MILLIS = 200;

  void read(String source, FileRef file, long from, boolean urgent, Consumer<ByteBuffer> sink) {
    Queue<CompletableFuture<FileChunk>> asked = new ArrayDeque<>();
    long offset = from;
    while (offset < file.getBytes() || !asked.isEmpty()) {
      for (; offset < file.getBytes() && asked.size() < CHUNKS_IN_FLIGHT; offset += CHUNK_BYTES) {
        var request =
            ChunkRequest.newBuilder().setFile(file).setOffset(offset).setUrgent(urgent).build();
        var stub =
            FileTransferGrpc.newStub(peers.channel(source))
                .withDeadlineAfter(CHUNK_DEADLINE_SECONDS, SECONDS);
        asked.add(Calls.ask(source, reply -> stub.readChunk(request, reply)));
      }
      ByteBuffer chunk = awaitWhileUp(source, asked.remove()).getData().asReadOnlyByteBuffer();
      if (!urgent) {
        Foreground.giveWay(chunk.remaining());
      }
      sink.accept(chunk);
    }
  }

  /** Gives the reading to one source after another, those that are up first, until it succeeds. */
  void trySources(FileRef file, List<String> sources, Consumer<String> reading) {
    List<String> failures = new ArrayList<>();
    for (String source :
        sources.stream()
            .sorted(
                Comparator.comparing(
                    (String node) -> !isUp.test(node) || peers.health().of(node).hasFailed()))
            .toList()) {
      try {
        reading.accept(source);
        return;
      } catch (SeqshardException e) {
        if (e.code() == ErrorCode.CANCELLED) {
          throw e;
        }
        failures.add(source + ": " + e.getMessage());
      }
    }
    throw new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "No other node has file %s. %s"
            .formatted(
                file.getName(), failures.stream().limit(SHOWN_FAILURES).collect(joining(" "))));
  }

  /** A paused node or a cut link shows in pings long before the connection fails. */
  <T> T awaitWhileUp(String node, CompletableFuture<T> reply) {
    do {
      try {
        T answer = reply.get(LIVENESS_POLL_MILLIS, MILLISECONDS);
        peers.health().of(node).heard();
        return answer;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SeqshardException(ErrorCode.CANCELLED, "The copy was interrupted.", e);
      } catch (ExecutionException e) {
        throw RpcErrors.fromStatus(node, e);
      } catch (TimeoutException _) {
        // Still working, or down.
      }
    } while (isUp.test(node) && !peers.health().of(node).isSilent(peers.clock().nanos()));
    throw new SeqshardException(ErrorCode.UNAVAILABLE, node + " went down during a copy.");
  }
}
