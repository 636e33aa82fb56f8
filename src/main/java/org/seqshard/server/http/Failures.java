package org.seqshard.server.http;

import com.google.common.base.Throwables;
import io.helidon.http.DirectHandler;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Status;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.DirectHandlers;
import io.helidon.webserver.http.ServerResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns whatever a route throws into the API's one form of error. */
final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  /** How much of a refused body is read for a client that only looks once it has sent it all. */
  private static final long DISCARDED_BYTES = 256 << 20;

  private Failures() {}

  static SeqshardException explain(Throwable thrown) {
    for (Throwable cause : Throwables.getCausalChain(thrown)) {
      if (cause instanceof SeqshardException known) {
        return known;
      }
      if (cause instanceof CloseConnectionException) {
        return new SeqshardException(ErrorCode.CANCELLED, Exchange.CLIENT_LEFT, cause);
      }
    }
    if (FullDisk.caused(thrown)) {
      return FullDisk.explained(thrown);
    }
    LOG.error("A request failed unexpectedly.", thrown);
    return new SeqshardException(
        ErrorCode.INTERNAL, "The node failed unexpectedly. Its log has the details.", thrown);
  }

  /** For requests that Helidon cannot read, and so hands to no route. */
  static DirectHandlers beforeRouting() {
    DirectHandler handler =
        (request, _, status, _, _) -> {
          var failure =
              status.code() == Status.BAD_REQUEST_400.code()
                  ? new SeqshardException(
                      ErrorCode.BAD_INPUT,
                      request.headers().contains(HeaderNames.CONTENT_ENCODING)
                          ? "A body may have no Content-Encoding. Send it as it is, without that header."
                          : "The request is not valid HTTP. Percent-encode characters such as | in a URL.")
                  : new SeqshardException(
                      ErrorCode.TOO_LARGE, "The URL or the headers are over their limit.");
          return DirectHandler.TransportResponse.builder()
              .status(status)
              .header(HeaderValues.CONTENT_TYPE_JSON)
              .keepAlive(false)
              .entity(json(failure))
              .build();
        };
    return DirectHandlers.builder()
        .addHandler(DirectHandler.EventType.BAD_REQUEST, handler)
        .build();
  }

  private static byte[] json(SeqshardException failure) {
    Map<String, Object> error = new LinkedHashMap<>();
    error.put("code", failure.code());
    error.put("message", failure.getMessage());
    error.putAll(failure.details());
    return Json.write(Map.of("error", error));
  }

  static void send(SeqshardException failure, Exchange exchange, ServerResponse response) {
    if (exchange.replyStarted()) {
      throw new CloseConnectionException("Only a broken transfer can still tell of the failure.");
    }
    if (!exchange.bodyRead()) {
      response.header(HeaderValues.CONNECTION_CLOSE);
    }
    switch (failure.code()) {
      case OVERLOADED -> response.header(HeaderNames.RETRY_AFTER, "1");
      case UNAUTHENTICATED -> response.header(HeaderNames.WWW_AUTHENTICATE, "Bearer");
      default -> {}
    }
    response
        .status(failure.code().httpStatus())
        .header(HeaderValues.CONTENT_TYPE_JSON)
        .send(json(failure));
    if (!exchange.bodyRead()) {
      boolean uploading = exchange.caller().access() == Access.ADMIN;
      ClientConnection.ofThisThread().discard(uploading ? Long.MAX_VALUE : DISCARDED_BYTES);
      throw new CloseConnectionException("The rest of the body was not read.");
    }
  }
}
