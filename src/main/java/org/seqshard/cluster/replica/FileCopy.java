package org.seqshard.cluster.replica;

import static java.util.concurrent.CompletableFuture.runAsync;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Striped;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FetchReply;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.FileTransferGrpc;
import org.seqshard.wire.Recipe;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;

/** Gets files from the nodes that have them to a node that should. Thread-safe. */
public final class FileCopy {
  /** With three chunks in flight each, these hold 6 MiB. */
  private static final int MAX_PULLS = 8;

  private static final int MAX_BACKGROUND_PULLS = 2;
  private static final double BACKGROUND_BYTES_PER_SECOND =
      (64 << 20) * Math.min(4.0, Runtime.getRuntime().availableProcessors());

  private final String self;
  private final FileStore store;
  private final Downloads downloads;
  private final Claims claims;
  private final Remakes remakes;
  private final Semaphore pulls = new Semaphore(MAX_PULLS, true);
  private final Semaphore backgroundPulls = new Semaphore(MAX_BACKGROUND_PULLS, true);
  private final RateLimiter backgroundRate = RateLimiter.create(BACKGROUND_BYTES_PER_SECOND);
  private final Striped<Lock> files = Striped.lazyWeakLock(1 << 16);

  /** The store is the node's durable one. */
  public FileCopy(String self, FileStore store, Peers peers, Predicate<String> isUp) {
    this.self = self;
    this.store = store;
    this.downloads = new Downloads(peers, isUp);
    this.claims = new Claims(store);
    this.remakes = new Remakes(store);
  }

  public Claims claims() {
    return claims;
  }

  /**
   * Returns once the node has the files, checked and synced, and has promised to keep them for this
   * {@link Claims claim}. A commit may name only holders that have been through this, the files'
   * writer included. Throws UNAVAILABLE if the node goes down or no source has a file.
   */
  public void fetch(String node, FetchRequest request) {
    if (node.equals(self)) {
      fetchHere(request);
    } else {
      var stub = FileTransferGrpc.newStub(downloads.peers().channel(node));
      downloads.awaitWhileUp(node, Calls.<FetchReply>ask(node, r -> stub.fetch(request, r)));
    }
  }

  /**
   * Has the nodes {@link #fetch} files from this one and from each other. A node that fails or lags
   * is left out of the reply's holders. Throws only if this node lacks a file.
   */
  public SpreadReply spread(SpreadRequest request) {
    return new Spread(self, request, this::fetch, System::nanoTime).run();
  }

  /**
   * Streams a file's bytes, unchecked. Where one source fails, the next carries on. The reader may
   * take so long that the file moves, so once all have failed, any new ones are tried.
   */
  public void read(FileRef file, Supplier<List<String>> sources, Consumer<ByteBuffer> sink) {
    var delivered = new AtomicLong();
    Consumer<ByteBuffer> counting = chunk -> delivered.addAndGet(chunk.remaining());
    Consumer<String> reading =
        source -> downloads.read(source, file, delivered.get(), false, counting.andThen(sink));
    while (true) {
      List<String> tried = sources.get();
      try {
        downloads.trySources(file, tried, reading);
        return;
      } catch (SeqshardException e) {
        if (e.code() == ErrorCode.CANCELLED || tried.containsAll(sources.get())) {
          throw e;
        }
      }
    }
  }

  void fetchHere(FetchRequest request) {
    claims.add(request.getFilesList(), request.getClaim());
    claims.add(Lists.transform(request.getRecipesList(), Recipe::getOutput), request.getClaim());
    List<String> sources = request.getSourcesList().stream().filter(s -> !s.equals(self)).toList();
    List<CompletableFuture<Void>> work = new ArrayList<>();
    for (FileRef file : request.getFilesList()) {
      work.add(runAsync(() -> pull(file, sources, request), Thread::startVirtualThread));
    }
    for (Recipe recipe : request.getRecipesList()) {
      Runnable remake = () -> unlessHeld(recipe.getOutput(), () -> remakes.make(recipe));
      work.add(runAsync(remake, Remakes::startThread));
    }
    Calls.await(CompletableFuture.allOf(work.toArray(CompletableFuture<?>[]::new)));
  }

  private void pull(FileRef file, List<String> sources, FetchRequest request) {
    if (store.holds(file)) {
      return;
    }
    Semaphore turn = request.getBackground() && !request.getUrgent() ? backgroundPulls : pulls;
    turn.acquireUninterruptibly();
    try {
      unlessHeld(
          file,
          () -> downloads.trySources(file, sources, source -> download(file, source, request)));
    } finally {
      turn.release();
    }
  }

  /** Waits for any other thread that is getting the same file. */
  private void unlessHeld(FileRef file, Runnable getting) {
    Lock lock = files.get(file.getName());
    lock.lock();
    try {
      if (!store.holds(file)) {
        getting.run();
      }
    } finally {
      lock.unlock();
    }
  }

  private void download(FileRef file, String source, FetchRequest request) {
    try (var pending = store.receive()) {
      downloads.read(
          source,
          file,
          0,
          request.getUrgent(),
          chunk -> {
            if (request.getBackground()) {
              backgroundRate.acquire(chunk.remaining());
            }
            pending.write(chunk);
          });
      if (!pending.publish().equals(file.getName())) {
        throw new SeqshardException(ErrorCode.UNAVAILABLE, "The content does not fit the name.");
      }
    }
  }
}
