package org.seqshard.query.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.stub.StreamObserver;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardGrpc;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** Answers gateways from this node's files. */
public final class ShardService extends ShardGrpc.ShardImplBase implements AutoCloseable {
  /** Its bytes, and the objects that are parsed from them. */
  private static final int HEAP_A_REQUEST_BYTE = 3;

  /** A request that has taken longer than this takes turns with others like it. */
  public static final long HEAVY_NANOS = 4_000_000;

  /** Requests past these are refused, and their gateways try another replica. */
  private final Places requests = new Places(384, 128, () -> false);

  /** A listing keeps its thread while its client stalls, so listings may take only a third. */
  private final Places streams;

  /** Other long calls keep theirs while they wait for a turn, and may take another third. */
  private final Places longCalls;

  /** A query whose own thread waits for a hung disk cannot ask another replica. So few may. */
  private final Semaphore borrowedThreads =
      new Semaphore(Math.max(4, Runtime.getRuntime().availableProcessors()));

  private final OpenRanges ranges;
  private final Rumours rumours;
  private final MemoryBudget memory;
  private final HeavyLane heavyLane =
      new HeavyLane(Runtime.getRuntime().availableProcessors(), System::nanoTime);
  private final ExecutorService helpers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("heavy-", 0).factory());
  private final Map<Integer, LongAdder> busyNanos = new ConcurrentHashMap<>();

  /** Platform threads, which the system preempts: a long read cannot hold up a short one. */
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          30,
          SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("shard-", 0).factory());

  public ShardService(FileStore store, Rumours rumours) {
    this(store, rumours, MemoryBudget.OF_SHARDS);
  }

  ShardService(FileStore store, Rumours rumours, MemoryBudget memory) {
    this.rumours = rumours;
    this.memory = memory;
    this.streams = new Places(128, 64, memory::runsShort);
    this.longCalls = new Places(128, 64, memory::runsShort);
    this.ranges = new OpenRanges(store);
  }

  /** From now on, keeps the files that are read most within so much of the system's cache. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  public Closeable keepWarm(long cacheBytes) {
    var warm = new WarmFiles(cacheBytes, ranges::takeUses);
    ranges.beforeUnmapping(warm::forgetDeleted);
    return Thread.ofPlatform().daemon().name("warm-files").priority(Thread.MIN_PRIORITY).start(warm)
        ::interrupt;
  }

  /** The time spent so far on seeks and counts, by range id. */
  public Map<Integer, Long> busyNanos() {
    Map<Integer, Long> sums = new HashMap<>();
    busyNanos.forEach((range, nanos) -> sums.put(range, nanos.sum()));
    return sums;
  }

  @Override
  public StreamObserver<ShardAsk> read(StreamObserver<ShardAnswer> answers) {
    return new Conversation(
        answers,
        rumours,
        (request, replies) ->
            replies.serve(work -> start(request.getUser(), work), () -> read(request, replies)));
  }

  private void start(String user, Runnable work) {
    if (!requests.take(user)) {
      throw new RejectedExecutionException();
    }
    threads.execute(
        () -> {
          try {
            work.run();
          } finally {
            requests.leave(user);
          }
        });
  }

  /**
   * Does a light request that streams no rows on the caller's thread, which saves two wake-ups.
   * Gives no answers if it turns out heavy, or if too many such reads are under way.
   */
  public List<ShardAnswer> readAtOnce(ShardRequest request) {
    if (!borrowedThreads.tryAcquire()) {
      return List.of();
    }
    try {
      List<ShardAnswer> answers = new ArrayList<>(1);
      var replies = new Replies(0, 1, answer -> answers.add(answer.build()), true);
      replies.serve(Runnable::run, () -> read(request, replies));
      return replies.cancellation().isCancelled() ? List.of() : answers;
    } finally {
      borrowedThreads.release();
    }
  }

  private ShardReply read(ShardRequest request, Replies replies) {
    Foreground.seen();
    var leftOut = ShardReply.newBuilder();
    List<Target> targets = ranges.open(request.getRangesList(), leftOut);
    if (targets.size() < request.getRangesCount()) {
      replies.send(leftOut.build());
    }
    if (targets.isEmpty()) {
      return ShardReply.getDefaultInstance();
    }
    try {
      if (request.hasScan() && !request.getScan().getCombine()) {
        WorkMemory.run(memory, () -> stream(request, targets, replies));
        return ShardReply.getDefaultInstance();
      }
      ShardReply.Builder reply = answer(request, targets, replies);
      targets.forEach(target -> reply.addRanges(target.read().getRange()));
      return reply.build();
    } catch (RuntimeException | Error e) {
      // A damaged file must be opened again once it has been replaced.
      ranges.requireIntact(targets);
      throw e;
    }
  }

  private void stream(ShardRequest request, List<Target> targets, Replies replies) {
    hold(request);
    var scanner = new BinScanner(request.getScan(), replies.cancellation());
    if (!streams.take(request.getUser())) {
      throw new SeqshardException(
          ErrorCode.OVERLOADED, "Too many listings are running. Try again soon.");
    }
    try {
      new Effort(
              heavyLane,
              false,
              replies.cancellation(),
              nanos -> replies.spent(nanos, heavyLane.slowness()))
          .run(
              () -> {
                for (Target target : targets) {
                  var parts = new PartStream(target, ranges, replies);
                  WorkMemory.passing(() -> scanner.scan(List.of(target), parts));
                  parts.finish();
                }
              });
    } finally {
      streams.leave(request.getUser());
    }
  }

  private static void hold(ShardRequest request) {
    WorkMemory.take((long) HEAP_A_REQUEST_BYTE * request.getSerializedSize());
  }

  private ShardReply.Builder answer(ShardRequest request, List<Target> targets, Replies replies) {
    var isLong = new AtomicBoolean();
    LongConsumer report =
        nanos -> {
          if (!isLong.get() && !longCalls.take(request.getUser())) {
            throw new SeqshardException(
                ErrorCode.OVERLOADED, "Too many long queries are running. Try again soon.");
          }
          isLong.set(true);
          replies.spent(nanos, heavyLane.slowness());
        };
    var effort =
        new Effort(
            replies.onBorrowedThread() ? null : heavyLane,
            request.getWide(),
            replies.cancellation(),
            report);
    int cores = Math.clamp(heavyLane.freeTurns(), 1, targets.size());
    int sharers = request.getRangeNanos() * targets.size() <= HEAVY_NANOS ? 1 : cores;
    try {
      try {
        return WorkMemory.call(memory, () -> answer(request, targets, replies, effort, sharers));
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.OVERLOADED || sharers == 1) {
          throw e;
        }
        // The memory may have gone to this call's own other threads.
        return WorkMemory.call(memory, () -> answer(request, targets, replies, effort, 1));
      }
    } finally {
      replies.worked(effort.spentNanos() / cores);
      if (isLong.get()) {
        longCalls.leave(request.getUser());
      }
      if (request.getWide()) {
        rumours.crowding().wideCallEnded();
      }
      rumours.crowding().noteWaiting(heavyLane.waiters(Effort.WIDE_LEVEL));
    }
  }

  private ShardReply.Builder answer(
      ShardRequest request, List<Target> targets, Replies replies, Effort effort, int sharers) {
    hold(request);
    return switch (request.getWorkCase()) {
      case SEEK -> {
        var seeker = new Seeker(request.getSeek(), targets.size(), replies.cancellation());
        run(sharers, targets, effort, seeker::seek);
        yield seeker.answer();
      }
      case SCAN -> {
        var scanner = new BinScanner(request.getScan(), replies.cancellation());
        var totals = new Totals(request.getScan().getScan());
        run(sharers, targets, effort, some -> scanner.scan(some, totals::add));
        yield totals.answer();
      }
      case LOCATE ->
          rows(effort, () -> Locator.locate(request.getLocate(), targets, replies.cancellation()));
      case STRETCHES ->
          rows(
              effort,
              () -> StretchReader.answer(request.getStretches(), targets, replies.cancellation()));
      case WORK_NOT_SET -> ShardReply.newBuilder();
    };
  }

  private static ShardReply.Builder rows(Effort effort, Supplier<RowBatch> work) {
    var reply = ShardReply.newBuilder();
    effort.run(() -> reply.setRows(RowCodec.pack(work.get())));
    return reply;
  }

  /**
   * Work that is expected to be heavy is shared, a range at a time, with the cores that are free.
   */
  private void run(int sharers, List<Target> targets, Effort effort, Consumer<List<Target>> work) {
    if (sharers == 1) {
      effort.run(() -> timed(targets, work));
      return;
    }
    Queue<Target> left = new ConcurrentLinkedQueue<>(targets);
    Runnable share =
        () -> {
          try {
            for (Target next = left.poll(); next != null; next = left.poll()) {
              timed(List.of(next), work);
            }
          } finally {
            // After a failure the others need not go on.
            left.clear();
          }
        };
    var shares = new CompletableFuture<?>[sharers];
    Arrays.setAll(shares, _ -> CompletableFuture.runAsync(() -> effort.run(share), helpers));
    try {
      CompletableFuture.allOf(shares).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void timed(List<Target> targets, Consumer<List<Target>> work) {
    long start = System.nanoTime();
    WorkMemory.run(memory, () -> work.accept(targets));
    long share = (System.nanoTime() - start) / targets.size();
    for (Target target : targets) {
      busyNanos.computeIfAbsent(target.read().getRange(), _ -> new LongAdder()).add(share);
    }
  }

  @Override
  public void close() {
    threads.shutdown();
    helpers.shutdown();
  }
}
