package org.seqshard.ingest.table;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;

/**
 * Gets each row's output first to a second node, and then to all of its replicas. Nodes that fail,
 * are down or are stuck are passed over, and others stand in if that leaves too few.
 */
final class Copying {
  private static final int ORDERS_A_NODE = 4;

  /** More replicas than this get their copies from each other, for one order. */
  private static final int MOST_DIRECT = 2;

  /** Beyond the replicas. If so many fail, the fault is with the source. */
  private static final int MOST_STAND_INS = 2;

  private static final Duration SLACK = Duration.ofSeconds(5);

  private static final Duration LAG = Duration.ofSeconds(1);

  /** An eighth of the rate that a node allows beside queries. */
  private static final long SLOWEST_NANOS_A_BYTE = 1_000;

  /** Half that rate. An order whose files were there already shows no rate at all. */
  private static final long LEAST_NANOS_A_BYTE = 250;

  /** Congested links slow every node's copies, and a stalled disk only its own. */
  private static final int TIMES_THE_SLOWEST = 4;

  private final World world;
  private final long work;

  /** Apart, so that a stage never waits for copies that only the commit needs. */
  private final OpenOrders keeps;

  private final OpenOrders copies;
  private final OpenOrders spreads;

  enum State {
    DONE,
    UNDER_WAY,
    HOPELESS
  }

  Copying(World world, long work) {
    this.world = world;
    this.work = work;
    this.keeps = new OpenOrders(world, work);
    this.copies = new OpenOrders(world, work);
    this.spreads = new OpenOrders(world, work);
  }

  /** Sees to it that two nodes have all of the output, staged files included. */
  State keep(Row row, Crew crew) {
    Output output = row.output;
    if (output.isKept(crew)) {
      return State.DONE;
    }
    if (crew.live(output.keepers).isEmpty()) {
      return State.HOPELESS;
    }
    if (output.copying.stream().anyMatch(node -> isSound(node, crew))) {
      return State.UNDER_WAY;
    }
    // A builder keeps to one partner where it can, so that readers ask once for all that it staged.
    Comparator<String> byLot =
        Placement.byLot(output.keepers.iterator().next().getNode().hashCode());
    Optional<Holder> partner =
        crew.replicas(row.range).stream()
            .filter(
                node ->
                    !output.keepers.contains(node) && output.mayCopyTo(node) && isSound(node, crew))
            .min(
                Comparator.<Holder, Boolean>comparing(node -> keeps.open(node) >= ORDERS_A_NODE)
                    .thenComparing(Holder::getNode, byLot))
            .or(() -> standIn(row, crew, output.keepers));
    partner
        .filter(node -> keeps.open(node) < ORDERS_A_NODE)
        .ifPresent(
            node -> {
              var order =
                  Order.newBuilder().setKeep(Order.Keep.newBuilder().putAllResults(output.results));
              order.setInputs(fetch(output.all(), crew.live(output.keepers)));
              copy(keeps, node, order, output, () -> output.keepers.add(node));
            });
    return partner.isPresent() ? State.UNDER_WAY : withoutTaker(row, crew);
  }

  /** Sees to it that a commit can name the row, with as many of its replicas as take the files. */
  State finish(Row row, Crew crew) {
    Output output = row.output;
    if (!output.files.isEmpty() && crew.live(output.holders).isEmpty()) {
      return State.HOPELESS;
    }
    List<Holder> lacking =
        crew.replicas(row.range).stream()
            .filter(node -> !output.isAt(node) && output.mayCopyTo(node) && isSound(node, crew))
            .toList();
    if (lacking.isEmpty()) {
      return row.hasEnoughCopies(crew) ? State.DONE : fill(row, crew);
    }
    List<Holder> idle = lacking.stream().filter(node -> !output.copying.contains(node)).toList();
    List<Holder> prompt = idle.stream().filter(node -> !lags(node)).toList();
    if (prompt.size() > MOST_DIRECT && !output.spread) {
      spread(row, prompt, crew);
    } else if (output.spreader == null
        || !crew.isLive(output.spreader)
        || isSilent(spreads, output.spreader, LAG)) {
      for (Holder node : idle) {
        if (copies.open(node) < ORDERS_A_NODE) {
          var order = Order.newBuilder().setInputs(fetch(output.files, crew.live(output.holders)));
          copy(copies, node, order, output, () -> {});
        }
      }
    }
    return State.UNDER_WAY;
  }

  /**
   * Makes up the copies with stand-ins, even of a range with no new files. The replicas fetch
   * first, which shows that they have their files and claims them.
   */
  private State fill(Row row, Crew crew) {
    Output output = row.output;
    if (output.copying.stream().anyMatch(node -> isSound(node, crew))) {
      return State.UNDER_WAY;
    }
    Range range = crew.now(row.range);
    List<FileRef> earlier = row.whole ? List.of() : range.getFilesList();
    List<Holder> whole = row.whole ? List.copyOf(output.holders) : row.filled(crew);
    Set<Holder> sources = new LinkedHashSet<>(crew.replicas(range));
    if (sources.isEmpty() && !earlier.isEmpty()) {
      return State.HOPELESS;
    }
    sources.addAll(crew.live(output.holders));
    Optional<Holder> taker =
        sources.stream()
            .filter(node -> !whole.contains(node) && output.mayCopyTo(node) && isSound(node, crew))
            .findFirst()
            .or(() -> standIn(row, crew, whole));
    taker
        .filter(node -> copies.open(node) < ORDERS_A_NODE)
        .ifPresent(
            node -> {
              var order =
                  Order.newBuilder().setInputs(fetch(output.files, sources).addAllFiles(earlier));
              long basis = Ranges.fingerprint(range.getFilesList());
              copy(copies, node, order, output, () -> output.filled.put(node, basis));
            });
    return taker.isPresent() ? State.UNDER_WAY : withoutTaker(row, crew);
  }

  private Optional<Holder> standIn(Row row, Crew crew, Collection<Holder> having) {
    Output output = row.output;
    if (output.failed.size() >= crew.now(row.range).getReplicasCount() + MOST_STAND_INS) {
      return Optional.empty();
    }
    Set<Holder> ruledOut = new HashSet<>(crew.live(having));
    output.failed.keySet().stream().filter(node -> !output.mayCopyTo(node)).forEach(ruledOut::add);
    while (true) {
      Optional<Holder> next = crew.standIn(row.range, ruledOut);
      if (next.isEmpty() || !isStuck(next.get())) {
        return next;
      }
      ruledOut.add(next.get());
    }
  }

  /** Where nobody else can take a copy, a node that is stuck is waited for. */
  private State withoutTaker(Row row, Crew crew) {
    boolean stuck =
        crew.state.nodes().keySet().stream()
            .map(crew::holder)
            .anyMatch(node -> crew.isLive(node) && isStuck(node) && row.output.mayCopyTo(node));
    return stuck ? State.UNDER_WAY : State.HOPELESS;
  }

  private void copy(
      OpenOrders orders, Holder node, Order.Builder order, Output output, Runnable then) {
    int sources = output.holders.size();
    output.copying.add(node);
    orders.send(
        node,
        order,
        bytes(order.getInputs().getFilesList()),
        _ -> {
          output.copying.remove(node);
          output.holders.add(node);
          then.run();
        },
        failure -> {
          output.copying.remove(node);
          output.failed.put(node, sources);
          output.failure = failure;
        });
  }

  /** Those that fail in it are tried singly afterwards. Those that it found late are left out. */
  private void spread(Row row, List<Holder> nodes, Crew crew) {
    Output output = row.output;
    Holder source =
        Collections.min(crew.live(output.holders), Comparator.comparingInt(spreads::open));
    if (spreads.open(source) >= ORDERS_A_NODE && !isStuck(spreads, source)) {
      return;
    }
    int replicas = crew.replicas(row.range).size();
    var request =
        SpreadRequest.newBuilder()
            .setFetch(fetch(output.files, List.of()))
            .addAllNodes(Crew.names(nodes))
            .setEnough(Math.max(0, crew.placement.enoughOf(replicas) - (replicas - nodes.size())));
    output.spread = true;
    output.spreader = source;
    int levels = Integer.SIZE - Integer.numberOfLeadingZeros(nodes.size());
    spreads.send(
        source,
        Order.newBuilder().setSpread(request),
        levels * bytes(output.files),
        result -> {
          output.spreader = null;
          Set<String> took = Set.copyOf(result.getSpread().getHoldersList());
          Set<String> failed =
              result.getSpread().getFailuresList().stream()
                  .map(SpreadReply.Failure::getNode)
                  .collect(toSet());
          for (Holder node : nodes) {
            if (took.contains(node.getNode())) {
              output.holders.add(node);
            } else if (!failed.contains(node.getNode())) {
              output.failed.put(node, Integer.MAX_VALUE);
            }
          }
        },
        _ -> output.spreader = null);
  }

  private FetchRequest.Builder fetch(List<FileRef> files, Collection<Holder> sources) {
    List<String> nodes = new ArrayList<>(Crew.names(sources));
    Collections.shuffle(nodes, world.random());
    return FetchRequest.newBuilder().addAllFiles(files).addAllSources(nodes).setClaim(work);
  }

  private boolean isSound(Holder node, Crew crew) {
    return crew.isLive(node) && !isStuck(node);
  }

  boolean isStuck(Holder node) {
    return isStuck(keeps, node) || isStuck(copies, node);
  }

  /** Not yet given up on, but no longer one that other work should wait for. */
  boolean lags(Holder node) {
    return isSilent(keeps, node, LAG) || isSilent(copies, node, LAG);
  }

  private boolean isStuck(OpenOrders orders, Holder node) {
    return isSilent(orders, node, SLACK);
  }

  private boolean isSilent(OpenOrders orders, Holder node, Duration slack) {
    double seen = Math.max(keeps.slowestNanosAByte(), copies.slowestNanosAByte());
    long allowed = seen == 0 ? SLOWEST_NANOS_A_BYTE : (long) (TIMES_THE_SLOWEST * seen);
    return orders.isStuck(
        node, slack, Math.clamp(allowed, LEAST_NANOS_A_BYTE, SLOWEST_NANOS_A_BYTE));
  }

  private static long bytes(List<FileRef> files) {
    return files.stream().mapToLong(FileRef::getBytes).sum();
  }
}
