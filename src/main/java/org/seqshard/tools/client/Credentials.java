package org.seqshard.tools.client;

import javax.net.ssl.SSLContext;

/** What a client shows to a node, and the certificates that it accepts from one. */
public record Credentials(String token, SSLContext trust) {}
