package org.seqshard.common.api;

import java.net.URI;

/**
 * A node's reply to {@code GET /hello}, by which it shows that it knows a token before it is sent.
 *
 * @param run drawn when the node started
 * @param direct whether the caller used the node's own URL, and no tunnel's or proxy's
 * @param proof see {@link TokenHash#proof}
 */
public record Greeting(String run, boolean direct, String proof) {
  /** One spelling for the URLs that reach the same listener. */
  public static String spelling(URI node) {
    return node.toString().replace("//localhost:", "//127.0.0.1:");
  }
}
