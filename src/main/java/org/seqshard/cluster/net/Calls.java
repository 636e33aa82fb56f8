package org.seqshard.cluster.net;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The two ends of a call that has one request and one reply. */
public final class Calls {
  private Calls() {}

  /** Replies with what the work returns or throws. It runs on a virtual thread and may block. */
  public static <T> void answer(StreamObserver<T> reply, Callable<T> work) {
    Thread.startVirtualThread(Context.current().wrap(() -> answerNow(reply, work)));
  }

  /** Like {@link #answer}, on the calling thread, for work that never blocks. */
  public static <T> void answerNow(StreamObserver<T> reply, Callable<T> work) {
    try {
      reply.onNext(work.call());
      reply.onCompleted();
    } catch (Exception | Error e) {
      reply.onError(RpcErrors.toStatus(e));
    }
  }

  /** Replies when the future completes. */
  public static <T> void answerWhen(StreamObserver<T> reply, CompletableFuture<T> future) {
    var _ = future.whenComplete((_, _) -> answerNow(reply, future::join));
  }

  /**
   * Starts a call, as in {@code ask(node, reply -> stub.fetch(request, reply))}. The future
   * completes on a network thread, and fails only with a SeqshardException.
   */
  public static <T> CompletableFuture<T> ask(String node, Consumer<StreamObserver<T>> call) {
    var future = new CompletableFuture<T>();
    var observer =
        new StreamObserver<T>() {
          @Override
          public void onNext(T value) {
            future.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            future.completeExceptionally(RpcErrors.fromStatus(node, failure));
          }

          @Override
          public void onCompleted() {}
        };
    // gRPC would cancel a call made by a service as soon as that service has replied.
    Context.ROOT.run(() -> call.accept(observer));
    return future;
  }

  /**
   * Asks several nodes at once, each with a deadline, and returns the answers that came, by node.
   */
  public static <T> Map<String, T> poll(
      Collection<String> nodes, BiConsumer<String, StreamObserver<T>> call) {
    Map<String, CompletableFuture<T>> asked = new TreeMap<>();
    nodes.forEach(node -> asked.put(node, ask(node, reply -> call.accept(node, reply))));
    Map<String, T> answers = new TreeMap<>();
    asked.forEach(
        (node, answer) -> {
          if (answer.handle((_, failure) -> failure == null).join()) {
            answers.put(node, answer.join());
          }
        });
    return answers;
  }

  /** Waits for the future, and throws its failure as a SeqshardException. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw RpcErrors.fromStatus("another node", e);
    }
  }
}
