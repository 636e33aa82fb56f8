package org.seqshard.cluster.net;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.MetadataUtils;
import java.util.Set;
import java.util.function.Supplier;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogVoterGrpc;
import org.seqshard.wire.Introduction;

/** Says in each call about the catalog who makes it. */
public final class Introductions implements ClientInterceptor {
  public static final Metadata.Key<Introduction> KEY =
      ProtoUtils.keyForProto(Introduction.getDefaultInstance());

  private static final Set<String> SERVICES =
      Set.of(CatalogPeerGrpc.SERVICE_NAME, CatalogVoterGrpc.SERVICE_NAME);

  private volatile Supplier<Introduction> self = Introduction::getDefaultInstance;

  public void useFrom(Supplier<Introduction> source) {
    self = source;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    if (!SERVICES.contains(method.getServiceName())) {
      return next.newCall(method, options);
    }
    var headers = new Metadata();
    headers.put(KEY, self.get());
    return MetadataUtils.newAttachHeadersInterceptor(headers).interceptCall(method, options, next);
  }
}
