package org.seqshard.ingest.build;

import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.table.PackedStages;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.BuildSpaces.Site;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Order;
import org.seqshard.wire.RecallReply;
import org.seqshard.wire.RecallRequest;
import org.seqshard.wire.Stage;
import org.seqshard.wire.TaskResult;

/**
 * Carries out a coordinator's orders on this node. It remembers each task by its key, so one that
 * is ordered again, by this coordinator or the next, is not done twice. Thread-safe.
 */
public record BuildWorker(
    String self,
    FileStore store,
    FileCopy copy,
    BuildSpaces sites,
    BinBuilder bins,
    SuffixBuilder suffixes) {
  public TaskResult obey(Order order) {
    Site site = sites.of(order.getWork());
    return switch (order.getStepCase()) {
      case MAKE -> {
        learn(order.getMake(), site);
        yield order.getMake().hasRange() ? makeOnce(order, site) : TaskResult.getDefaultInstance();
      }
      case SPREAD -> TaskResult.newBuilder().setSpread(copy.spread(order.getSpread())).build();
      case KEEP -> {
        fetchInputs(order);
        order
            .getKeep()
            .getResultsMap()
            .forEach(
                (key, result) -> site.tasks().put(key, CompletableFuture.completedFuture(result)));
        yield TaskResult.getDefaultInstance();
      }
      case DROP -> {
        Optional.ofNullable(site.stops().get(order.getKey()))
            .ifPresent(stop -> stop.cancel(ErrorCode.UNAVAILABLE, "Another node was quicker."));
        yield TaskResult.getDefaultInstance();
      }
      case DISCARD -> {
        discard(Set.copyOf(order.getDiscard().getFilesList()), site);
        yield TaskResult.getDefaultInstance();
      }
      case STEP_NOT_SET -> {
        fetchInputs(order);
        yield TaskResult.getDefaultInstance();
      }
    };
  }

  /** The keys of the tasks that this node has, or is working on. */
  public RecallReply recall(RecallRequest request) {
    return RecallReply.newBuilder()
        .addAllKeys(sites.of(request.getWork()).tasks().keySet())
        .build();
  }

  /** Forgets the tasks that staged the files, so that a later try has them done again. */
  private void discard(Set<FileRef> files, Site site) {
    site.tasks()
        .values()
        .removeIf(
            task ->
                task.state() == Future.State.SUCCESS
                    && !Collections.disjoint(files, task.resultNow().getStagedList()));
    files.stream()
        .filter(file -> file.getKind() == FileKind.STAGED_SUFFIXES)
        .forEach(file -> copy.claims().deleteUnlessClaimed(file.getName(), Long.MAX_VALUE));
    store.awaitUnmapped();
  }

  private void fetchInputs(Order order) {
    copy.fetch(self, order.getInputs().toBuilder().setClaim(order.getWork()).build());
  }

  private static void learn(Order.Make make, Site site) {
    if (!make.getStage().isEmpty()) {
      site.stages().computeIfAbsent(make.getStageKey(), _ -> PackedStages.unpack(make.getStage()));
    }
  }

  private TaskResult makeOnce(Order order, Site site) {
    Order.Make make = order.getMake();
    Cancellation stop =
        site.stops()
            .compute(
                order.getKey(),
                (_, old) -> old == null || old.isCancelled() ? new Cancellation() : old);
    fetchInputs(order);
    // On a thread of its own, so that it outlasts a call that is given up.
    CompletableFuture<TaskResult> task =
        site.tasks()
            .computeIfAbsent(
                order.getKey(),
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> make(make, site, stop), Thread::startVirtualThread));
    try {
      TaskResult result = Calls.await(task);
      // Claims the files, which keeps clean-up off them, and finds any that were lost since.
      var files =
          FetchRequest.newBuilder()
              .addAllFiles(result.getFilesList())
              .addAllFiles(result.getStagedList());
      copy.fetch(self, files.setClaim(order.getWork()).build());
      return result;
    } catch (SeqshardException e) {
      site.tasks().remove(order.getKey(), task);
      throw e;
    }
  }

  private TaskResult make(Order.Make make, Site site, Cancellation stop) {
    Stage stage = site.stages().get(make.getStageKey());
    if (stage == null) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, self + " has started again during the build.");
    }
    return switch (stage.getTaskCase()) {
      case BINS -> bins.run(stage.getBins(), make.getRange(), stop);
      case DESCRIBE -> bins.describe(stage.getDescribe(), make.getRange(), stop);
      case SUFFIXES -> suffixes.run(stage.getStagedList(), make.getRange(), site, stop);
      case TASK_NOT_SET -> throw new IllegalArgumentException("a stage without a task");
    };
  }
}
