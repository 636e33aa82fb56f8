package org.seqshard.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Proxies check health over HTTP/1.0, on which Helidon would hang up without a word. */
final class Http10 {
  private static final Pattern REQUEST_LINE = Pattern.compile("\\A(\\S++ \\S++) HTTP/1\\.0\r\n");

  private Http10() {}

  /** A connection's first bytes as one last request of HTTP/1.1; null unless they are of 1.0. */
  static byte @Nullable [] upgraded(byte[] first) {
    String request = new String(first, ISO_8859_1);
    Matcher line = REQUEST_LINE.matcher(request);
    if (!line.lookingAt()) {
      return null;
    }
    String host = request.toLowerCase(Locale.ROOT).contains("\nhost:") ? "" : "Host: node\r\n";
    return line.replaceFirst("$1 HTTP/1.1\r\nConnection: close\r\n" + host).getBytes(ISO_8859_1);
  }
}
