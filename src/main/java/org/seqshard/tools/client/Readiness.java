package org.seqshard.tools.client;

import java.net.URI;
import org.seqshard.common.SeqshardException;

/** Asks single nodes how far they have started. */
public record Readiness(Client client) {
  public boolean listens(URI node) {
    return answers(node, "/health");
  }

  public boolean serves(URI node) {
    return answers(node, "/ready");
  }

  private boolean answers(URI node, String path) {
    try {
      return client.send(node, Call.get(path)).bytes().length > 0;
    } catch (SeqshardException _) {
      return false;
    }
  }
}
