package org.seqshard.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.http.Exchange;
import org.seqshard.wire.Command;

/** Every call that changes something gets its {@link OpenChange} here. */
public record ChangeCalls(Catalog catalog) {
  private static final String ID = "change_id";
  private static final String SINCE_INDEX = "since_index";

  static boolean hasId(Exchange exchange) {
    return exchange.parameter(ID).isPresent();
  }

  static Optional<Long> sinceIndex(Exchange exchange) {
    return exchange.number(SINCE_INDEX, 0, Long.MAX_VALUE);
  }

  /** For a change that is one command. The supplier may refuse it. */
  void submit(Exchange exchange, Supplier<Command.Builder> command) throws IOException {
    submit(exchange, exchange.unusedBody(), command);
  }

  void submit(Exchange exchange, byte[] body, Supplier<Command.Builder> command) {
    boolean blind = sinceIndex(exchange).isEmpty();
    var _ =
        make(
            exchange,
            body,
            open -> open.make(() -> open.submit(command.get().setBlind(blind)), made -> made));
  }

  /**
   * A client that does not say which index it saw must still be waiting when this node has looked
   * that up. If it has said nothing at all of what it saw, the node tries again in its place.
   *
   * @param body all of it, since a hang-up lies behind it
   */
  <T> T make(Exchange exchange, byte[] body, Function<OpenChange, T> change) {
    if (hasId(exchange) || sinceIndex(exchange).isPresent()) {
      return tell(open(exchange, body), change);
    }
    Function<OpenChange, T> ifAwaited =
        open -> {
          exchange.requireClientWaits();
          return tell(open, change);
        };
    return exchange.parameter("since").isPresent()
        ? ifAwaited.apply(open(exchange, body))
        : OpenChange.untilInTime(catalog, ifAwaited);
  }

  /** For a change that reads its body as it goes, and so can be tried only once. */
  <T> T makeFromStream(Exchange exchange, Function<OpenChange, T> change) {
    return tell(open(exchange, new byte[0]), change);
  }

  /** The request is part of the id, so that an id that is used again passes for no other change. */
  private OpenChange open(Exchange exchange, byte[] body) {
    Optional<Long> since = sinceIndex(exchange);
    if (!hasId(exchange)) {
      return OpenChange.unnamed(catalog, since);
    }
    if (exchange.required(ID).isBlank()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "A change_id is a random text, and never empty.");
    }
    var id = Hashing.sha256().newHasher().putString(exchange.callWithout(SINCE_INDEX), UTF_8);
    return OpenChange.named(
        catalog,
        id.putBytes(body).hash().asLong(),
        since.orElseThrow(() -> Exchange.missing(SINCE_INDEX + " beside " + ID)));
  }

  private static <T> T tell(OpenChange open, Function<OpenChange, T> change) {
    try {
      return change.apply(open);
    } catch (RuntimeException e) {
      if (open.isMade()) {
        throw new SeqshardException(
            ErrorCode.OUTCOME_UNKNOWN,
            "The change is committed, but this node could not see it through. " + e.getMessage(),
            e);
      }
      throw e;
    }
  }
}
