package org.seqshard.ingest.upload;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.wire.IngestGrpc.IngestBlockingStub;
import org.seqshard.wire.Upload;
import org.seqshard.wire.UploadList;

/** Asks after uploads at the nodes that hold them. */
public final class UploadHolders {
  private static final Duration DEADLINE = Duration.ofSeconds(15);
  private static final Duration DISCARD_AWAITED_FOR = Duration.ofSeconds(2);

  /** Added to both for each upload: deleting those of the largest batch takes half a minute. */
  private static final Duration AN_UPLOAD = Duration.ofMillis(1);

  private final Catalog catalog;
  private final NodeCalls calls;

  private interface Question extends BiFunction<IngestBlockingStub, UploadList, UploadList> {}

  public UploadHolders(Catalog catalog, NodeCalls calls) {
    this.catalog = catalog;
    this.calls = calls;
  }

  /** Throws UPLOAD_LOST, naming them, if any have no holder within reach. */
  public void require(List<Upload> uploads) {
    List<Upload> missed = ask(uploads, Upload::getNode, IngestBlockingStub::holdUploads);
    List<Upload> lost = ask(missed, Upload::getSecondNode, IngestBlockingStub::holdUploads);
    if (!lost.isEmpty()) {
      // It may be this node that is cut off, and uploads that are sent again start a build afresh.
      catalog.hold().close();
      throw Receipts.lost(lost);
    }
  }

  /** Does not wait long for a slow node. Those that are out of reach are left to expire. */
  public void discard(List<Upload> uploads, boolean committed) {
    Question question =
        (stub, list) -> stub.discardUploads(list.toBuilder().setCommitted(committed).build());
    Runnable inTurn =
        () -> {
          var _ = ask(uploads, Upload::getNode, question);
          var _ = ask(uploads, Upload::getSecondNode, question);
        };
    Uninterruptibles.joinUninterruptibly(
        Thread.startVirtualThread(inTurn),
        DISCARD_AWAITED_FOR.plus(AN_UPLOAD.multipliedBy(uploads.size())));
  }

  /** The uploads in the nodes' answers, and those of nodes that gave none. */
  private List<Upload> ask(
      List<Upload> uploads, Function<Upload, String> holder, Question question) {
    Map<String, List<Upload>> byNode = uploads.stream().collect(groupingBy(holder));
    return InParallel.sideBySide(
            List.copyOf(byNode.entrySet()), own -> ask(own.getKey(), own.getValue(), question))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<Upload> ask(String node, List<Upload> uploads, Question question) {
    // A receipt comes from a client, and must not make this node call an address of its choosing.
    if (!catalog.current().nodes().containsKey(node) || calls.isGone(node)) {
      return uploads;
    }
    Duration deadline = DEADLINE.plus(AN_UPLOAD.multipliedBy(uploads.size()));
    UploadList list = UploadList.newBuilder().addAllUploads(uploads).build();
    try {
      return calls
          .call(node, stub -> question.apply(stub.withDeadlineAfter(deadline), list))
          .getUploadsList();
    } catch (SeqshardException _) {
      return uploads;
    }
  }
}
