package org.seqshard.server.http;

import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * Who sent a request, and with what rights.
 *
 * @param epoch that of the catalog's state in which the token was found
 * @param confirmed false if the node had no majority to ask, so the token may have been revoked
 */
public record Caller(String name, Access access, boolean confirmed, long epoch) {
  static final Caller ANYONE = new Caller("", Access.ANYONE, true, 0);

  /** Or else a call that outlasted the outage would be served to a revoked token. */
  public void requireConfirmed() {
    if (!confirmed) {
      throw new SeqshardException(
          ErrorCode.NO_QUORUM,
          "This node is starting or stopping, or cannot reach a majority of the catalog's voters."
              + " Try another node, or start the voters that are down.");
    }
  }
}
