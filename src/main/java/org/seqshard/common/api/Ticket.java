package org.seqshard.common.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Stands for a token at one run of one node. Whoever takes that node's port later may be sent it,
 * but can neither read nor use it.
 *
 * @param user a {@link TokenHash#id}
 * @param masked the token under {@link TokenHash#mask}, in hexadecimal
 */
public record Ticket(String user, String masked) {
  private static final Pattern FORM = Pattern.compile("ticket:([0-9a-f]+):((?:[0-9a-f]{2})++)");

  public static Ticket of(String token, String run) {
    var hash = TokenHash.of(token);
    return new Ticket(hash.id(), HexFormat.of().formatHex(hash.mask(run, token.getBytes(UTF_8))));
  }

  /** Empty if the text is a plain token. */
  public static Optional<Ticket> parse(String bearer) {
    var form = FORM.matcher(bearer);
    return form.matches()
        ? Optional.of(new Ticket(form.group(1), form.group(2)))
        : Optional.empty();
  }

  /** At any other run, this gives noise that is nobody's token. */
  public String token(TokenHash hash, String run) {
    return new String(hash.mask(run, HexFormat.of().parseHex(masked)), UTF_8);
  }

  public String bearer() {
    return "ticket:" + user + ":" + masked;
  }
}
