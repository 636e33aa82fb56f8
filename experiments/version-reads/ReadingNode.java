import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.node.ClusterCatalog;
import org.seqshard.cluster.catalog.node.NodeConfig;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogVoterGrpc;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.Receipt;
import org.seqshard.wire.Settings;

/** One node of {@link VersionReads}. It reads until its input closes, then prints each read. */
class ReadingNode {
  /** Short, to be fair to the no-op write when the leader is paused. */
  static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

  static Peers peers;
  static ClusterCatalog catalog;
  static int leaderGuess;

  public static void main(String[] args) throws Exception {
    int index = Integer.parseInt(args[1]);
    int firstPort = Integer.parseInt(args[2]);
    Path folder = Path.of(args[4]);
    var security = new Security("an experiment on loopback, with no data");
    var founding = new NodeConfig.Founding(Settings.getDefaultInstance(), "unused");
    peers = new Peers(security);
    var config =
        new NodeConfig(
            folder.resolve("node-" + index),
            "127.0.0.1:" + (firstPort + index),
            "",
            "",
            0,
            List.of("127.0.0.1:" + firstPort),
            Optional.of(founding).filter(_ -> index == 0),
            false);
    catalog = new ClusterCatalog(config, peers, _ -> false);
    RpcServer.start(
        new InetSocketAddress("127.0.0.1", firstPort + index), security, catalog.services());
    catalog.join();
    System.out.println("joined");

    LongSupplier way =
        switch (args[0]) {
          case "none" -> () -> 0;
          case "lease" -> ReadingNode::lease;
          case "majority" -> shared(ReadingNode::majority);
          default -> shared(ReadingNode::noop);
        };
    Queue<String> reads = new ConcurrentLinkedQueue<>();
    long gap = (long) (1e9 / Double.parseDouble(args[3]));
    Thread.ofPlatform().daemon().start(() -> arrive(gap, way, reads));
    Thread.ofPlatform().daemon().start(() -> commitAndTellOfLeader(index, folder));
    System.in.read();
    System.out.println(String.join("\n", reads));
    System.exit(0);
  }

  static void arrive(long gapNanos, LongSupplier way, Queue<String> reads) {
    for (long next = System.nanoTime(); ; next += gapNanos) {
      long due = next;
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      Thread.startVirtualThread(
          () -> {
            long began = System.nanoTime();
            long version = way.getAsLong();
            reads.add(due + " " + began + " " + System.nanoTime() + " " + version);
          });
    }
  }

  static void commitAndTellOfLeader(int index, Path folder) {
    while (true) {
      try {
        Thread.sleep(3_000);
        if (catalog.isLeader()) {
          Files.writeString(folder.resolve("leader"), "" + index);
        } else if (index == 1) {
          var commit = CommitVersion.newBuilder().setParentVersion(catalog.current().version());
          catalog.submit(Command.newBuilder().setCommitVersion(commit));
        }
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static long lease() {
    try (StateHold hold = catalog.hold()) {
      return hold.state().version();
    } catch (SeqshardException _) {
      return -1;
    }
  }

  /** A refused command goes through the log and changes nothing. */
  static long noop() {
    while (true) {
      List<String> voters = catalog.current().voters();
      String voter = voters.get(leaderGuess % voters.size());
      var command =
          Command.newBuilder()
              .setId(ThreadLocalRandom.current().nextLong())
              .setClaim(-1)
              .setRaiseFence(0);
      var stub = CatalogVoterGrpc.newStub(peers.channel(voter)).withDeadlineAfter(CALL_TIMEOUT);
      try {
        return Calls.await(Calls.<Receipt>ask(voter, r -> stub.submit(command.build(), r)))
            .getVersion();
      } catch (SeqshardException _) {
        leaderGuess++;
        LockSupport.parkNanos(5_000_000);
      }
    }
  }

  /** Asks until a majority is at this node's own index. Those behind it are told so. */
  static long majority() {
    while (true) {
      CatalogState state = catalog.current();
      var request =
          GlanceRequest.newBuilder()
              .setCaller(catalog.self().getNode())
              .setIndex(state.index())
              .setEpoch(state.epoch())
              .build();
      BlockingQueue<Long> indexes = new LinkedBlockingQueue<>();
      for (String voter : state.voters()) {
        var stub = CatalogPeerGrpc.newStub(peers.channel(voter)).withDeadlineAfter(CALL_TIMEOUT);
        Calls.<GlanceReply>ask(voter, r -> stub.glance(request, r))
            .thenAccept(reply -> indexes.add(reply.getIndex()));
      }
      boolean agreed = true;
      for (int i = 0; agreed && i <= state.voters().size() / 2; i++) {
        Long index = take(indexes);
        agreed = index != null && index == state.index();
        if (index != null && index > state.index()) {
          catalog.awaitIndex(index);
        }
      }
      if (agreed) {
        return state.version();
      }
    }
  }

  static Long take(BlockingQueue<Long> indexes) {
    try {
      return indexes.poll(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** One read at a time serves all the queries that arrived before it was sent. */
  static LongSupplier shared(LongSupplier read) {
    Queue<CompletableFuture<Long>> waiting = new ConcurrentLinkedQueue<>();
    var arrived = new Semaphore(0);
    Thread.startVirtualThread(
        () -> {
          while (true) {
            arrived.acquireUninterruptibly();
            int count = 1 + arrived.drainPermits();
            long version = read.getAsLong();
            for (int i = 0; i < count; i++) {
              waiting.remove().complete(version);
            }
          }
        });
    return () -> {
      var version = new CompletableFuture<Long>();
      waiting.add(version);
      arrived.release();
      return version.join();
    };
  }
}
