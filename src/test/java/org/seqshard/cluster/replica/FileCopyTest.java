package org.seqshard.cluster.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

class FileCopyTest {
  private final Security security = new Security("secret".repeat(6));
  private final Peers peers = new Peers(security);
  private final Set<String> down = ConcurrentHashMap.newKeySet();
  private final List<RpcServer> servers = new ArrayList<>();

  @TempDir Path folder;

  private record Node(String name, FileStore store, FileCopy copy) {}

  @AfterEach
  void stop() {
    peers.close();
    servers.forEach(RpcServer::close);
  }

  @Test
  void thirdNodeCanHaveFilesCopiedBetweenTwoOthers() {
    Node source = start();
    Node target = start();
    List<FileRef> files = List.of(write(source, 0), write(source, 5_000_000));

    start().copy.fetch(target.name, request(files, List.of(source.name), 7));

    assertTrue(files.stream().allMatch(target.store::holds));
    assertEquals(7, target.copy.claims().on(files.getFirst().getName()));
  }

  @Test
  void sourcesThatLackTheFileOrHaveOtherContentArePassedOver() throws IOException {
    Node good = start();
    Node wrong = start();
    Node target = start();
    FileRef file = write(good, 1000);
    Files.move(
        wrong.store.path(write(wrong, 1000).getName()),
        wrong.store.path(file.getName()),
        StandardCopyOption.ATOMIC_MOVE);

    target.copy.fetch(
        target.name, request(List.of(file), List.of(start().name, wrong.name, good.name), 1));

    assertEquals(-1, target.store.open(file).whole().mismatch(good.store.open(file).whole()));
  }

  @Test
  void silentSourceIsGivenUpOnceItCountsAsDown() throws IOException {
    Node target = start();
    FileRef file = write(start(), 1000);
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String name = "127.0.0.1:" + silent.getLocalPort();
      down.add(name);

      var failure =
          assertThrows(
              SeqshardException.class,
              () -> target.copy.fetch(target.name, request(List.of(file), List.of(name), 1)));

      assertEquals(ErrorCode.UNAVAILABLE, failure.code());
      assertTrue(failure.getMessage().contains("went down"), failure.getMessage());
    }
    assertEquals(List.of(), target.store.names());
  }

  @Test
  void claimedFileIsNotDeleted() {
    Node node = start();
    FileRef file = write(node, 10);
    node.copy.fetch(node.name, request(List.of(file), List.of(), 7));

    assertFalse(node.copy.claims().deleteUnlessClaimed(file.getName(), 7));
    assertTrue(node.copy.claims().deleteUnlessClaimed(file.getName(), 8));
    assertThrows(
        SeqshardException.class,
        () -> node.copy.fetch(node.name, request(List.of(file), List.of(), 9)));
  }

  private Node start() {
    String label = "node-" + servers.size();
    var store = FileStore.durable(folder.resolve(label));
    var copy = new FileCopy(label, store, peers, node -> !down.contains(node));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    servers.add(RpcServer.start(address, security, List.of(new FileService(copy, store))));
    return new Node("127.0.0.1:" + servers.getLast().port(), store, copy);
  }

  private static FileRef write(Node node, int bytes) {
    byte[] body = new byte[bytes];
    new Random(node.name.hashCode()).nextBytes(body);
    try (var out = node.store.create(FileKind.TEXT)) {
      out.write(body);
      return out.finish();
    }
  }

  private static FetchRequest request(List<FileRef> files, List<String> sources, long claim) {
    return FetchRequest.newBuilder()
        .addAllFiles(files)
        .addAllSources(sources)
        .setClaim(claim)
        .build();
  }
}
