package org.seqshard.common.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.HexFormat;

/**
 * The SHA-256 of a token, which only its user and the cluster have. Without TLS it is the key with
 * which a node proves itself and a client hides the token. It does not itself let anyone in.
 */
public record TokenHash(HashCode hash) {
  private static final int ID_BYTES = 8;
  private static final int PAD_BYTES = 32;

  public static TokenHash of(String token) {
    return new TokenHash(Hashing.sha256().hashString(token, UTF_8));
  }

  /** Tells a node which user calls, and leaves 192 bits of the key unknown. */
  public String id() {
    return HexFormat.of().formatHex(hash.asBytes(), 0, ID_BYTES);
  }

  /** Holds for this URL alone, so a listener gains nothing by passing a greeting on to a node. */
  public String proof(String nonce, String url, String run, boolean direct) {
    return mac(String.join("\n", "proof", nonce, url, run, String.valueOf(direct))).toString();
  }

  /** Hides a token from all but this run of a node, or uncovers it again. */
  public byte[] mask(String run, byte[] token) {
    byte[] masked = token.clone();
    for (int from = 0; from < masked.length; from += PAD_BYTES) {
      byte[] pad = mac("pad\n" + run + "\n" + from).asBytes();
      for (int i = from; i < Math.min(masked.length, from + PAD_BYTES); i++) {
        masked[i] ^= pad[i - from];
      }
    }
    return masked;
  }

  private HashCode mac(String text) {
    return Hashing.hmacSha256(hash.asBytes()).hashString(text, UTF_8);
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return id();
  }
}
