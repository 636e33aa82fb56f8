package org.seqshard.ingest.transfer;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.seqshard.common.Foreground;
import org.seqshard.common.InParallel;
import org.seqshard.index.spill.Spill;
import org.seqshard.wire.PartsChunk;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.Supply;

/** Pulls runs of bytes from other nodes into scratch space, in one call to each. */
public final class Parts {
  /** Enough to hide round trips when there are many nodes with little to give. */
  private static final int LANES = 4;

  private final String self;
  private final NodeCalls calls;
  private final PartSource local;
  private final Path scratch;

  /** The parts are readable until this is closed, which throws if they were damaged meanwhile. */
  public static final class Pulled implements AutoCloseable {
    private final Map<String, List<MemorySegment>> byNode = new ConcurrentHashMap<>();
    private final List<Spill> lanes;
    private volatile SealedParts own = SealedParts.of(List.of());

    private Pulled(List<Spill> lanes) {
      this.lanes = lanes;
    }

    public List<MemorySegment> from(String node) {
      return requireNonNull(byNode.get(node));
    }

    /** Where one node was asked. */
    public List<MemorySegment> only() {
      return byNode.values().iterator().next();
    }

    @Override
    public void close() {
      lanes.forEach(Spill::close);
      own.requireUnchanged();
    }
  }

  private record Received(String node, long offset, List<Long> lengths) {}

  public Parts(String self, NodeCalls calls, PartSource local, Path scratch) {
    this.self = self;
    this.calls = calls;
    this.local = local;
    this.scratch = scratch;
  }

  /** Asks each supply, as uploads or as suffixes, for its share of the ranges. */
  public Pulled pull(
      long build,
      List<Range> ranges,
      List<Supply> supplies,
      BiFunction<PartsRequest.Builder, PartsRequest.Slices, PartsRequest.Builder> kind) {
    var slices = PartsRequest.Slices.newBuilder().setBuild(build);
    slices.addAllRanges(boundsOf(ranges));
    return pull(
        supplies.stream()
            .collect(
                Collectors.toMap(
                    Supply::getNode,
                    supply ->
                        kind.apply(PartsRequest.newBuilder(), slices.setSupply(supply).build())
                            .build())));
  }

  public Pulled pull(Map<String, PartsRequest> requests) {
    // In a random order, or every builder would start with the same node.
    List<String> nodes = new ArrayList<>(requests.keySet());
    nodes.remove(self);
    Collections.shuffle(nodes);
    Queue<String> waiting = new ConcurrentLinkedQueue<>(nodes);
    int lanes = Math.min(LANES, nodes.size());
    var pulled = new Pulled(Stream.generate(() -> new Spill(scratch)).limit(lanes).toList());
    try {
      InParallel.sideBySide(pulled.lanes, lane -> drain(waiting, requests, lane))
          .forEach(pulled.byNode::putAll);
      if (requests.containsKey(self)) {
        pulled.own = SealedParts.of(local.read(requests.get(self)));
        pulled.byNode.put(self, pulled.own.parts());
      }
      return pulled;
    } catch (RuntimeException e) {
      pulled.close();
      throw e;
    }
  }

  private Map<String, List<MemorySegment>> drain(
      Queue<String> waiting, Map<String, PartsRequest> requests, Spill lane) {
    Map<String, List<MemorySegment>> byNode = new ConcurrentHashMap<>();
    List<Received> received = new ArrayList<>();
    for (String node; (node = waiting.poll()) != null; ) {
      PartsRequest request = requireNonNull(requests.get(node));
      long offset = lane.size();
      List<Long> lengths = calls.call(node, stub -> receive(stub.readParts(request), lane));
      received.add(new Received(node, offset, lengths));
    }
    MemorySegment all = lane.read();
    for (Received one : received) {
      List<MemorySegment> parts = new ArrayList<>();
      long at = one.offset();
      for (long length : one.lengths()) {
        parts.add(all.asSlice(at, length));
        at += length;
      }
      byNode.put(one.node(), parts);
    }
    return byNode;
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

  public static List<Range> boundsOf(List<Range> ranges) {
    return ranges.stream()
        .map(range -> Range.newBuilder().setLow(range.getLow()).setHigh(range.getHigh()).build())
        .toList();
  }
}
