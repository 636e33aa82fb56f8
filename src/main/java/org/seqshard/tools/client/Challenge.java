package org.seqshard.tools.client;

import java.io.IOException;
import java.net.URI;
import java.util.UUID;
import org.seqshard.common.Json;
import org.seqshard.common.api.Greeting;
import org.seqshard.common.api.Ticket;
import org.seqshard.common.api.TokenHash;

/** Has a plain HTTP listener prove that it is the cluster's node at that URL. For one use. */
public final class Challenge {
  private final URI node;
  private final Credentials credentials;
  private final TokenHash hash;
  private final String nonce = UUID.randomUUID().toString();

  public Challenge(URI node, Credentials credentials) {
    this.node = node;
    this.credentials = credentials;
    this.hash = TokenHash.of(credentials.token());
  }

  /** What to GET, with no token. */
  public String target() {
    return Call.get("/hello")
        .with("user", hash.id())
        .with("nonce", nonce)
        .with("url", Greeting.spelling(node))
        .target();
  }

  /** The ticket for the node that gave this reply. Throws if the reply proves nothing. */
  public Ticket check(byte[] reply) throws IOException {
    Greeting greeting = Json.readReply(reply, Greeting.class);
    if (greeting == null || greeting.run() == null) {
      throw new IOException(node + " gave no greeting");
    }
    String proof = hash.proof(nonce, Greeting.spelling(node), greeting.run(), greeting.direct());
    if (!proof.equals(greeting.proof()) || !(greeting.direct() || credentials.tunnels())) {
      throw new IOException(node + " has not proved itself");
    }
    return Ticket.of(credentials.token(), greeting.run());
  }
}
