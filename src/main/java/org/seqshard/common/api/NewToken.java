package org.seqshard.common.api;

import org.jspecify.annotations.Nullable;

/**
 * A token that the client has drawn, so that no lost reply can take it with it.
 *
 * @param tokenSha256 in hexadecimal
 */
public record NewToken(@Nullable String tokenSha256) {
  public static NewToken of(String token) {
    return new NewToken(TokenHash.of(token).hash().toString());
  }
}
