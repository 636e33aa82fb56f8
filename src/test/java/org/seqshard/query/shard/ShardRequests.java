package org.seqshard.query.shard;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.RowSource;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.query.gateway.Gateway;
import org.seqshard.query.gateway.Search;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.server.routes.Engines;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardRequest;

/** Records what queries ask of a cluster's one node, and asks it again without a gateway. */
final class ShardRequests {
  private ShardRequests() {}

  /** Each request is for one range, and names its files. */
  static List<ShardRequest> of(LoadCluster cluster, List<String> queries, Path spill) {
    LoadCluster.Node node = cluster.nodes.getFirst();
    Set<ShardRequest> seen = new CopyOnWriteArraySet<>();
    if (!cluster.catalog.state().nodes().containsKey("gateway")) {
      cluster.catalog.join("gateway");
    }
    CatalogState state = cluster.catalog.state();
    try (Peers peers = overheard(node.peers, seen)) {
      var gateway = new Gateway(cluster.catalog.at("gateway"), peers, node.shard);
      var sql = new Sql(Sql.Mode.CLUSTER);
      for (String query : queries) {
        for (Search search : List.of(Search.SEEK, Search.SCAN)) {
          var cancellation = new Cancellation();
          try (var engine =
                  new Engines(gateway, spill)
                      .open(state, state.dataset(), search, cancellation, _ -> {});
              RowSource rows = sql.run(Query.of(query), engine, cancellation).rows()) {
            while (rows.next() != null) {}
          }
        }
      }
    }
    return seen.stream().flatMap(request -> byRange(request, state).stream()).distinct().toList();
  }

  private static List<ShardRequest> byRange(ShardRequest request, CatalogState state) {
    List<ShardRequest> each = new ArrayList<>();
    for (var read : request.getRangesList()) {
      var range = state.ranges().stream().filter(r -> r.getId() == read.getRange()).findAny();
      var named = read.toBuilder().clearFiles().addAllFiles(range.orElseThrow().getFilesList());
      each.add(request.toBuilder().clearRanges().addRanges(named).build());
    }
    return each;
  }

  private static Peers overheard(Peers real, Set<ShardRequest> seen) {
    var listener =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
              @Override
              public void sendMessage(Q message) {
                if (message instanceof ShardAsk ask && ask.hasRequest()) {
                  seen.add(ask.getRequest());
                }
                super.sendMessage(message);
              }
            };
          }
        };
    return new Peers(new Security("unused".repeat(6))) {
      @Override
      public Channel channel(String node) {
        return ClientInterceptors.intercept(real.channel(node), listener);
      }
    };
  }

  /** All the answers, of which the last may be an error. */
  static List<ShardAnswer> send(ShardService shard, ShardRequest request) {
    List<ShardAnswer> answers = new ArrayList<>();
    var asks = new CompletableFuture<StreamObserver<ShardAsk>>();
    var ended = new CompletableFuture<List<ShardAnswer>>();
    asks.complete(
        shard.read(
            observer(
                answer -> {
                  answers.add(answer.toBuilder().clearBusyNanos().clearHeldNanos().build());
                  if (answer.getEnd()) {
                    ended.complete(answers);
                  } else {
                    asks.join().onNext(ShardAsk.newBuilder().setCall(1).build());
                  }
                })));
    asks.join().onNext(ShardAsk.newBuilder().setCall(1).setRequest(request).build());
    return ended.join();
  }

  /** Leaves out the reports of progress. A shard never ends its stream. */
  static StreamObserver<ShardAnswer> observer(Consumer<ShardAnswer> sink) {
    return new StreamObserver<>() {
      @Override
      public void onNext(ShardAnswer answer) {
        if (answer.getReply().getSpentNanos() == 0) {
          sink.accept(answer);
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }
}
