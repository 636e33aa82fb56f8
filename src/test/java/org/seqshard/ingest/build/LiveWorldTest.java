package org.seqshard.ingest.build;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.DescribeTask;
import org.seqshard.wire.Order;
import org.seqshard.wire.Stage;
import org.seqshard.wire.Staged;

class LiveWorldTest {
  private static final int ORDERS = 8;

  @Test
  void largeStageGoesToAFewNodesAtATime(@TempDir Path folder) throws IOException {
    var order =
        Order.newBuilder().setMake(Order.Make.newBuilder().setStage(stageOf(3 << 20))).build();
    var underWay = new AtomicInteger();
    var most = new AtomicInteger();
    var ended = new AtomicInteger();
    try (var cluster = new LoadCluster(folder, 2);
        var turn = cluster.nodes.getFirst().loads.turns().take()) {
      LoadCluster.Node node = cluster.nodes.getFirst();
      var catalog = cluster.catalog.at(node.name);
      cluster.beforeCall =
          call -> {
            if (call.method().equals("Describe")) {
              most.accumulateAndGet(underWay.incrementAndGet(), Math::max);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
              underWay.decrementAndGet();
            }
          };
      var progress = new BuildProgress(node.name, BinTask.getDefaultInstance());
      try (var world = new LiveWorld(catalog, new NodeCalls(catalog, node.peers), turn, progress)) {
        for (int i = 0; i < ORDERS; i++) {
          world.send(
              cluster.nodes.getLast().name,
              order,
              _ -> ended.incrementAndGet(),
              _ -> ended.incrementAndGet());
        }
        while (ended.get() < ORDERS) {
          world.await(Duration.ofSeconds(1));
        }
      }
    }

    assertTrue(most.get() == 1 || most.get() == 2, most + " at once");
  }

  /** A stage that takes a little more than this when packed. */
  private static ByteString stageOf(int bytes) throws IOException {
    byte[] noise = new byte[bytes];
    new Random(1).nextBytes(noise);
    var packed = ByteString.newOutput();
    try (var gzip = new GZIPOutputStream(packed)) {
      Stage.newBuilder()
          .setDescribe(DescribeTask.getDefaultInstance())
          .addStaged(Staged.newBuilder().addNodes(HexFormat.of().formatHex(noise)))
          .build()
          .writeTo(gzip);
    }
    return packed.toByteString();
  }
}
