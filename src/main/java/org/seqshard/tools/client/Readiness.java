package org.seqshard.tools.client;

import java.net.URI;
import java.util.List;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterStatus;

/** Asks single nodes how far they have started. */
public record Readiness(Client client) {
  public boolean listens(URI node) {
    return answers(node, "/health");
  }

  public boolean serves(URI node) {
    return answers(node, "/ready");
  }

  /** Whether its cluster is rewriting an earlier release's files, and nothing else is wrong. */
  public boolean migrates(URI node) {
    try {
      var status = client.send(node, Call.get("/v1/status")).json(ClusterStatus.class);
      return status.problems().equals(List.of(ClusterStatus.MIGRATING));
    } catch (SeqshardException _) {
      return false;
    }
  }

  private boolean answers(URI node, String path) {
    try {
      return client.send(node, Call.get(path)).bytes().length > 0;
    } catch (SeqshardException _) {
      return false;
    }
  }
}
