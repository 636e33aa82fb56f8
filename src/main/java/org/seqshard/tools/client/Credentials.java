package org.seqshard.tools.client;

import javax.net.ssl.SSLContext;

/**
 * What a client shows to a node, and the certificates that it accepts from one.
 *
 * @param tunnels whether a plain HTTP URL may be a tunnel's or a proxy's. Whoever listens there is
 *     then trusted with all that passes, so only a user who names the URL and the token may say so.
 */
public record Credentials(String token, SSLContext trust, boolean tunnels) {}
