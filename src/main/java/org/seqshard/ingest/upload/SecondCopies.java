package org.seqshard.ingest.upload;

import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.PendingFile;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Templates;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.TemplateRef;
import org.seqshard.wire.Upload;
import org.seqshard.wire.UploadList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each upload a second holder. The copy is made in the background, so that no sender waits
 * for it; an upload that is lost before then is sent again. Thread-safe.
 */
public final class SecondCopies implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SecondCopies.class);

  /** What one call copies, unless one upload is larger. */
  private static final long BYTES_A_CALL = 64 << 20;

  private static final int UPLOADS_A_CALL = 1000;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);

  private final Catalog catalog;
  private final NodeCalls calls;
  private final Uploads uploads;
  private final Parts parts;
  private final Path scratch;
  private final UploadQueue queue;
  private final Queue<Upload> waiting = new ConcurrentLinkedQueue<>();
  private final Cache<String, SeqshardException> failing =
      Caffeine.newBuilder().expireAfterWrite(PAUSE_AFTER_FAILURE).build();
  private final Workers writers = new Workers("copy", 2);
  private final AtomicInteger arrivingTemplates = new AtomicInteger();

  public SecondCopies(
      Catalog catalog,
      NodeCalls calls,
      Uploads uploads,
      Parts parts,
      Path scratch,
      UploadQueue queue) {
    this.queue = queue;
    this.catalog = catalog;
    this.calls = calls;
    this.uploads = uploads;
    this.parts = parts;
    this.scratch = scratch;
  }

  /** Another live node: a preferred one, or else the next by name. Empty text if there is none. */
  String choose(Predicate<NodeRecord> preferred) {
    String self = catalog.self().getNode();
    return catalog.current().nodes().values().stream()
        .filter(
            node ->
                !node.getName().equals(self) && !node.getDraining() && catalog.isUp(node.getName()))
        .min(
            Comparator.<NodeRecord, Boolean>comparing(node -> !preferred.test(node))
                .thenComparing(node -> node.getName().compareTo(self) < 0)
                .thenComparing(NodeRecord::getName))
        .map(NodeRecord::getName)
        .orElse("");
  }

  void add(Upload upload) {
    if (!upload.getSecondNode().isEmpty()) {
      waiting.add(upload);
    }
  }

  /** Has the waiting uploads copied. Those that fail wait for a later call. */
  public synchronized void send() {
    List<Upload> failed = new ArrayList<>();
    for (List<Upload> some = takeSome(); !some.isEmpty(); some = takeSome()) {
      some.stream()
          .collect(groupingBy(Upload::getSecondNode))
          .forEach((node, own) -> failed.addAll(send(node, own)));
    }
    waiting.addAll(failed);
  }

  private List<Upload> takeSome() {
    List<Upload> some = new ArrayList<>();
    long bytes = 0;
    while (bytes < BYTES_A_CALL && some.size() < UPLOADS_A_CALL && !waiting.isEmpty()) {
      Upload next = waiting.remove();
      if (uploads.has(next)) {
        some.add(next);
        bytes += next.getFile().getBytes();
      }
    }
    return some;
  }

  /** Returns those that were not copied. */
  private List<Upload> send(String node, List<Upload> some) {
    if (!catalog.isUp(node) || failing.getIfPresent(node) != null) {
      return some;
    }
    try {
      var _ = calls.call(node, stub -> stub.copyUploads(listOf(some)));
      // A commit or a purge may have discarded them on both nodes before the copy was there.
      List<Upload> gone = some.stream().filter(upload -> !uploads.has(upload)).toList();
      if (!gone.isEmpty()) {
        var _ = calls.call(node, stub -> stub.discardUploads(listOf(gone)));
      }
      return List.of();
    } catch (SeqshardException e) {
      LOG.debug("{} has not copied some uploads yet", node, e);
      failing.put(node, e);
      return some;
    }
  }

  private static UploadList listOf(List<Upload> uploads) {
    return UploadList.newBuilder().addAllUploads(uploads).build();
  }

  /**
   * While a sender gives this node a template, it pulls none, since that may be the same.
   *
   * @param room how many others may be arriving
   */
  <T> T whileTemplateArrives(long room, Supplier<T> work) {
    long others = arrivingTemplates.getAndIncrement();
    try {
      if (others > room) {
        throw new SeqshardException(
            ErrorCode.OVERLOADED, "This node has other senders' templates.");
      }
      return work.get();
    } finally {
      arrivingTemplates.decrementAndGet();
    }
  }

  /** Copies one node's uploads to this one. */
  public void receive(UploadList list) {
    long purged = catalog.current().purgeStamp();
    List<String> from = List.of(list.getUploads(0).getNode());
    try {
      list.getUploadsList().stream()
          .filter(Upload::hasTemplate)
          .forEach(upload -> receiveTemplate(from, upload.getTemplate(), purged));
      var request = PartsRequest.newBuilder().setWholeUploads(list).build();
      try (Parts.Pulled pulled = parts.pull(List.of(new Parts.Want(from, request)))) {
        for (int i = 0; i < list.getUploadsCount(); i++) {
          Upload upload = list.getUploads(i);
          uploads.add(upload, keep(pulled.only().get(i), upload.getFile().getName(), scratch));
        }
      }
    } finally {
      long newest = catalog.current().purgeStamp();
      if (newest != purged) {
        uploads.followPurge(newest);
      }
    }
  }

  private void receiveTemplate(List<String> from, TemplateRef template, long purged) {
    if (template.getPurged() < purged) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "That node has yet to follow a purge.");
    }
    String name = template.getName();
    if (!uploads.templates().hold(name) && arrivingTemplates.get() > 0) {
      throw new SeqshardException(ErrorCode.OVERLOADED, "A template is still arriving.");
    }
    pullTemplate(from, name, template.getPurged());
  }

  /** Gets a template from other nodes, unless it is here. */
  void pullTemplate(List<String> from, String name, long purged) {
    if (uploads.templates().hold(name)) {
      return;
    }
    var request = PartsRequest.newBuilder().setWholeTemplate(name).build();
    try (Parts.Pulled pulled = parts.pull(List.of(new Parts.Want(from, request)))) {
      MemorySegment whole = pulled.only().getFirst();
      Templates templates = uploads.templates();
      templates.add(
          Templates.fileOf(name, whole.byteSize()), keep(whole, name, templates.folder()), purged);
    }
  }

  private Workspace keep(MemorySegment whole, String name, Path folder) {
    return writers.run(() -> write(whole, name, folder));
  }

  private Workspace write(MemorySegment whole, String name, Path folder) {
    var workspace = queue.workspaceIn(folder);
    try (PendingFile file = workspace.store().receive()) {
      file.write(whole);
      if (!file.publish().equals(name)) {
        throw new SeqshardException(ErrorCode.UNAVAILABLE, "An upload was damaged on its way.");
      }
      return workspace;
    } catch (RuntimeException e) {
      workspace.close();
      throw e;
    }
  }

  @Override
  public void close() {
    writers.close();
  }
}
