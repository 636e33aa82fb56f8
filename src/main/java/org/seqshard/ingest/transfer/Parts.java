package org.seqshard.ingest.transfer;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.InParallel;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.spill.Spill;
import org.seqshard.wire.PartsChunk;
import org.seqshard.wire.PartsRequest;

/** Pulls runs of bytes from other nodes into scratch space, in one call to each. */
public final class Parts {
  /** Enough to hide round trips, and a few busy nodes, when many have little to give. */
  private static final int LANES = 12;

  /** Each call keeps threads of the queries' own priority busy, at both of its ends. */
  private static final int LANES_BESIDE_QUERIES = 3;

  private static final Duration SILENCE_AWAITED_FOR = Duration.ofSeconds(3);

  private final String self;
  private final NodeCalls calls;
  private final PartSource local;
  private final Path scratch;

  /** A request, and the nodes that can answer it, in the order in which to try them. */
  public record Want(List<String> nodes, PartsRequest request) {}

  /** The parts are readable until this is closed, which throws if they were damaged meanwhile. */
  public static final class Pulled implements AutoCloseable {
    private final List<Want> wants;
    private final Map<Integer, List<MemorySegment>> byWant = new ConcurrentHashMap<>();
    private final Queue<SealedParts> own = new ConcurrentLinkedQueue<>();
    private final List<Spill> lanes;

    private Pulled(List<Want> wants, List<Spill> lanes) {
      this.wants = wants;
      this.lanes = lanes;
    }

    /** By the want's place in the list. */
    public List<MemorySegment> of(int want) {
      return requireNonNull(byWant.get(want));
    }

    /** Where there was one want. */
    public List<MemorySegment> only() {
      return of(0);
    }

    @Override
    public void close() {
      lanes.forEach(Spill::close);
      own.forEach(SealedParts::requireUnchanged);
    }
  }

  private record Received(int want, long offset, List<Long> lengths) {}

  public Parts(String self, NodeCalls calls, PartSource local, Path scratch) {
    this.self = self;
    this.calls = calls;
    this.local = local;
    this.scratch = scratch;
  }

  public Pulled pull(Map<String, PartsRequest> requests) {
    return pull(
        requests.entrySet().stream()
            .map(request -> new Want(List.of(request.getKey()), request.getValue()))
            .toList());
  }

  /** If none of a want's nodes answers, and none is soon back, throws the last failure. */
  public Pulled pull(List<Want> wants) {
    // In a random order, or every builder would start with the same node.
    List<Integer> order = new ArrayList<>(IntStream.range(0, wants.size()).boxed().toList());
    Collections.shuffle(order);
    Queue<Integer> waiting = new ConcurrentLinkedQueue<>(order);
    int lanes = Math.min(Foreground.isBusy() ? LANES_BESIDE_QUERIES : LANES, wants.size());
    var pulled = new Pulled(wants, Stream.generate(() -> new Spill(scratch)).limit(lanes).toList());
    try {
      var _ = InParallel.sideBySide(pulled.lanes, lane -> drain(waiting, lane, pulled));
      return pulled;
    } catch (RuntimeException e) {
      pulled.close();
      throw e;
    }
  }

  private Pulled drain(Queue<Integer> waiting, Spill lane, Pulled pulled) {
    List<Received> received = new ArrayList<>();
    for (Integer want; (want = waiting.poll()) != null; ) {
      fetch(want, lane, pulled).ifPresent(received::add);
    }
    MemorySegment all = lane.read();
    for (Received one : received) {
      List<MemorySegment> parts = new ArrayList<>();
      long at = one.offset();
      for (long length : one.lengths()) {
        parts.add(all.asSlice(at, length));
        at += length;
      }
      pulled.byWant.put(one.want(), parts);
    }
    return pulled;
  }

  /** Empty if this node had the parts itself. */
  private Optional<Received> fetch(int want, Spill lane, Pulled pulled) {
    List<String> nodes =
        pulled.wants.get(want).nodes().stream()
            .sorted(
                Comparator.comparingInt(
                    node -> node.equals(self) ? 0 : calls.outOfReachFor(node).isZero() ? 1 : 2))
            .toList();
    List<String> silent = new ArrayList<>();
    SeqshardException last = null;
    for (String node : nodes) {
      try {
        return fetch(node, want, lane, pulled);
      } catch (SeqshardException e) {
        last = e;
        if (e.code() == ErrorCode.UNAVAILABLE && !node.equals(self)) {
          silent.add(node);
        }
      }
    }
    String back = awaitAny(silent).orElse(null);
    if (back == null) {
      throw requireNonNull(last);
    }
    return fetch(back, want, lane, pulled);
  }

  /** A holder may only have been too busy to answer pings, and all other wants would be lost. */
  private Optional<String> awaitAny(List<String> silent) {
    Supplier<Optional<String>> inReach =
        () -> silent.stream().filter(node -> calls.outOfReachFor(node).isZero()).findFirst();
    var _ =
        Patience.await(
            SILENCE_AWAITED_FOR,
            () ->
                Thread.currentThread().isInterrupted()
                    || silent.stream().allMatch(calls::isGone)
                    || inReach.get().isPresent());
    return Thread.currentThread().isInterrupted() ? Optional.empty() : inReach.get();
  }

  private Optional<Received> fetch(String node, int want, Spill lane, Pulled pulled) {
    PartsRequest request = pulled.wants.get(want).request();
    if (node.equals(self)) {
      var sealed = SealedParts.of(local.read(request));
      pulled.own.add(sealed);
      pulled.byWant.put(want, sealed.parts());
      return Optional.empty();
    }
    long offset = lane.size();
    List<Long> lengths = calls.call(node, stub -> receive(stub.readParts(request), lane));
    return Optional.of(new Received(want, offset, lengths));
  }

  private static List<Long> receive(Iterator<PartsChunk> chunks, Spill lane) {
    List<Long> lengths = chunks.next().getLengthsList();
    chunks.forEachRemaining(
        chunk -> {
          Foreground.giveWay(chunk.getData().size());
          lane.write(MemorySegment.ofBuffer(chunk.getData().asReadOnlyByteBuffer()));
        });
    return lengths;
  }
}
