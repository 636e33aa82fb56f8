package org.seqshard.server.http;

import java.io.IOException;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Greeting;
import org.seqshard.common.api.Ticket;
import org.seqshard.common.api.TokenHash;

/** Proves this node to clients that have no TLS, and reads the tickets that they then send. */
public final class Greeter {
  private final String run = UUID.randomUUID().toString();
  private final Predicate<String> isOwn;
  private final Predicate<String> isAnyNodes;
  private final Function<String, TokenHash> hashes;

  /**
   * @param isOwn whether a URL is this node's
   * @param isAnyNodes whether a URL is that of a node of the cluster
   * @param hashes gives the hash that has an id, or throws UNAUTHENTICATED
   */
  public Greeter(
      Predicate<String> isOwn, Predicate<String> isAnyNodes, Function<String, TokenHash> hashes) {
    this.isOwn = isOwn;
    this.isAnyNodes = isAnyNodes;
    this.hashes = hashes;
  }

  public Route route() {
    return Route.get("/hello", Access.ANYONE, this::greet);
  }

  private void greet(Exchange exchange) throws IOException {
    String url = exchange.required("url");
    boolean direct = isOwn.test(url);
    if (!direct && isAnyNodes.test(url)) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "What listens at %s passes calls on to another node. A tunnel must not use the port of one node for another."
              .formatted(url));
    }
    TokenHash hash = hashes.apply(exchange.required("user"));
    exchange.sendJson(
        new Greeting(run, direct, hash.proof(exchange.required("nonce"), url, run, direct)));
  }

  /** The token that a request's bearer is, or stands for. */
  public String token(String bearer) {
    return Ticket.parse(bearer)
        .map(ticket -> ticket.token(hashes.apply(ticket.user()), run))
        .orElse(bearer);
  }
}
