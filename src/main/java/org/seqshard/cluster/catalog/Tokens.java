package org.seqshard.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.seqshard.wire.UserRecord;

/** Bearer tokens. They are 256 random bits, so a fast, unsalted hash is enough to store them. */
public final class Tokens {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int TOKEN_BYTES = 32;

  private Tokens() {}

  /** Also serves as a cluster's secret. */
  public static String generate() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static UserRecord user(String name, UserRecord.Role role, String token) {
    return UserRecord.newBuilder().setName(name).setRole(role).setTokenHash(hash(token)).build();
  }

  static ByteString hash(String token) {
    return ByteString.copyFrom(Hashing.sha256().hashString(token, UTF_8).asBytes());
  }
}
