package org.seqshard.tools.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.KeptTemplate;
import org.seqshard.index.spill.Spill;

/** Finds a template that nodes have kept from an earlier load, and fetches it from all of them. */
final class KeptTemplates {
  private static final Duration LONGEST_LISTING = Duration.ofSeconds(10);

  /** Once half the nodes have answered, the rest get as long again and this much more. */
  private static final Duration GRACE = Duration.ofMillis(500);

  private static final int PIECE_BYTES = 2 << 20;

  /** Enough to fill a link from nodes that serve queries. */
  private static final int PIECES_AT_ONCE = 24;

  private final Client client;

  /** A template and the nodes that have it. */
  record Offer(KeptTemplate kept, List<URI> holders) {}

  KeptTemplates(Client client) {
    this.client = client;
  }

  /** Of those whose size suits a FASTA file of this size, plain or gzipped, the commonest. */
  Optional<Offer> offerFor(long fileBytes) {
    return askEveryNode().stream()
        .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toList())))
        .entrySet()
        .stream()
        .map(found -> new Offer(found.getKey(), found.getValue()))
        .filter(offer -> offer.kept.bytes() > fileBytes / 10 && offer.kept.bytes() < 2 * fileBytes)
        .max(
            Comparator.<Offer>comparingLong(offer -> offer.kept.purged())
                .thenComparingInt(offer -> offer.holders.size())
                .thenComparing(offer -> offer.kept.template()));
  }

  /** Leaves out the nodes that fail or are late. */
  private List<Map.Entry<KeptTemplate, URI>> askEveryNode() {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var watch = Stopwatch.createStarted();
      var answers =
          client.everyNode().stream().map(node -> threads.submit(() -> keptOn(node))).toList();
      if (Patience.await(
          LONGEST_LISTING,
          () -> 2 * answers.stream().filter(Future::isDone).count() > answers.size())) {
        var _ =
            Patience.await(
                watch.elapsed().plus(GRACE), () -> answers.stream().allMatch(Future::isDone));
      }
      return answers.stream()
          .filter(answer -> answer.state() == Future.State.SUCCESS)
          .flatMap(answer -> answer.resultNow().stream())
          .toList();
    } finally {
      threads.shutdownNow();
    }
  }

  private List<Map.Entry<KeptTemplate, URI>> keptOn(URI node) {
    return List.of(client.send(node, Call.get("/v1/uploads/templates")).json(KeptTemplate[].class))
        .stream()
        .map(kept -> Map.entry(kept, node))
        .toList();
  }

  /** Writes the template's words. False if no holder gave some piece. */
  boolean fetch(Offer offer, Spill words) throws InterruptedException {
    Set<URI> failed = ConcurrentHashMap.newKeySet();
    Deque<Future<byte[]>> coming = new ArrayDeque<>();
    long pieces = Math.ceilDiv(offer.kept.bytes(), PIECE_BYTES);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      for (long next = 0; next < pieces || !coming.isEmpty(); ) {
        if (next < pieces && coming.size() < PIECES_AT_ONCE) {
          long piece = next++;
          coming.add(threads.submit(() -> piece(offer, piece, failed)));
        } else {
          words.write(MemorySegment.ofArray(coming.remove().get()));
        }
      }
      return true;
    } catch (ExecutionException _) {
      return false;
    } finally {
      threads.shutdownNow();
    }
  }

  private byte[] piece(Offer offer, long piece, Set<URI> failed) throws IOException {
    Call call =
        Call.get("/v1/uploads/template-piece")
            .with("template", offer.kept.template())
            .with("from", piece * PIECE_BYTES)
            .with("bytes", PIECE_BYTES);
    for (int tried = 0; tried < offer.holders.size(); tried++) {
      URI node = offer.holders.get((int) ((piece + tried) % offer.holders.size()));
      try {
        if (!failed.contains(node)) {
          return client.send(node, call).bytes();
        }
      } catch (SeqshardException _) {
        failed.add(node);
      }
    }
    throw new IOException("no node gave the template");
  }
}
