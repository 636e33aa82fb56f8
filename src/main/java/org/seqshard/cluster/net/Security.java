package org.seqshard.cluster.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.stub.MetadataUtils;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** All that a node derives from the cluster's one secret. */
public final class Security {
  /** In every node's certificate. Nodes check that a peer is of the cluster, not which it is. */
  static final String NODE_NAME = "node.seqshard.invalid";

  private static final int MIN_SECRET_CHARS = 32;
  private static final Metadata.Key<String> PROOF =
      Metadata.Key.of("seqshard-proof", Metadata.ASCII_STRING_MARSHALLER);

  private final boolean tls;
  private final String proof;
  private final Supplier<Authority> authority;
  private final Supplier<KeyManager[]> nodeKeys;

  /** All nodes of a cluster must agree on both arguments. */
  public Security(String secret, boolean tls) {
    if (secret.length() < MIN_SECRET_CHARS) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "A cluster's secret needs at least " + MIN_SECRET_CHARS + " random characters.");
    }
    this.tls = tls;
    this.proof = derive(secret, "call proof").toString();
    this.authority = Suppliers.memoize(() -> new Authority(derive(secret, "authority").asBytes()));
    this.nodeKeys = Suppliers.memoize(() -> authority.get().issue(List.of(NODE_NAME)).managers());
  }

  private static HashCode derive(String secret, String purpose) {
    return Hashing.hmacSha512(secret.getBytes(UTF_8)).hashString(purpose, UTF_8);
  }

  public boolean tls() {
    return tls;
  }

  /** The same on every node. It issues certificates for HTTPS too. */
  public Authority authority() {
    return authority.get();
  }

  ServerCredentials serverCredentials() {
    if (!tls) {
      return InsecureServerCredentials.create();
    }
    return TlsServerCredentials.newBuilder()
        .keyManager(nodeKeys.get())
        .trustManager(authority().trustManagers())
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  ChannelCredentials channelCredentials() {
    if (!tls) {
      return InsecureChannelCredentials.create();
    }
    return TlsChannelCredentials.newBuilder()
        .keyManager(nodeKeys.get())
        .trustManager(authority().trustManagers())
        .build();
  }

  ClientInterceptor proof() {
    var headers = new Metadata();
    headers.put(PROOF, proof);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  ServerInterceptor guard() {
    byte[] expected = proof.getBytes(UTF_8);
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String given = headers.get(PROOF);
        if (given != null && MessageDigest.isEqual(expected, given.getBytes(UTF_8))) {
          return next.startCall(call, headers);
        }
        call.close(
            Status.UNAUTHENTICATED.withDescription("it has another cluster secret"),
            new Metadata());
        return new ServerCall.Listener<>() {};
      }
    };
  }
}
