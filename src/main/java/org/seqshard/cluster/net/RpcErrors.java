package org.seqshard.cluster.net;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a SeqshardException across a call, with its code, message and details. */
public final class RpcErrors {
  private static final Logger LOG = LoggerFactory.getLogger(RpcErrors.class);
  private static final Metadata.Key<byte[]> ERROR =
      Metadata.Key.of("seqshard-error-bin", Metadata.BINARY_BYTE_MARSHALLER);

  record Carried(ErrorCode code, String message, Map<String, ?> details) {}

  private RpcErrors() {}

  /** What a service passes to {@code onError}. */
  public static StatusRuntimeException toStatus(Throwable thrown) {
    Throwable failure = unwrap(thrown);
    if (!(failure instanceof SeqshardException || failure instanceof StatusRuntimeException)) {
      LOG.warn("A call failed", failure);
    }
    SeqshardException error = fromStatus("another node", failure);
    var trailers = new Metadata();
    var carried = new Carried(error.code(), error.getMessage(), error.details());
    trailers.put(ERROR, Json.write(carried));
    return Status.ABORTED.withDescription(error.code().name()).asRuntimeException(trailers);
  }

  /** What a failed call to the node means. No answer, or none in time, is UNAVAILABLE. */
  public static SeqshardException fromStatus(String node, Throwable thrown) {
    Throwable failure = unwrap(thrown);
    if (failure instanceof SeqshardException own) {
      return own;
    }
    Metadata trailers = Status.trailersFromThrowable(failure);
    if (trailers == null && !(failure instanceof StatusRuntimeException)) {
      // A full or failing disk is this node's trouble, and another node may do better.
      boolean disk = failure instanceof UncheckedIOException || failure instanceof IOException;
      return disk && FullDisk.caused(failure)
          ? FullDisk.explained(failure)
          : new SeqshardException(
              disk ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL, failure.toString(), failure);
    }
    byte[] json = trailers == null ? null : trailers.get(ERROR);
    if (json != null) {
      try {
        Carried carried = Json.readReply(json, Carried.class);
        return new SeqshardException(carried.code(), carried.message(), carried.details(), failure);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return new SeqshardException(
        ErrorCode.UNAVAILABLE, "No answer from " + node + ": " + failure.getMessage(), failure);
  }

  private static Throwable unwrap(Throwable thrown) {
    boolean wrapper = thrown instanceof CompletionException || thrown instanceof ExecutionException;
    Throwable cause = thrown.getCause();
    return wrapper && cause != null ? unwrap(cause) : thrown;
  }
}
