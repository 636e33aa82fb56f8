package org.seqshard.common.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Stands for a token at one run of one node. Whoever takes that node's port later may be sent it,
 * but can neither read nor use it.
 *
 * @param user a {@link TokenHash#id}
 * @param masked the token under {@link TokenHash#mask}, in hexadecimal. Behind a load balancer,
 *     once for each run that the client has met, with colons between.
 */
public record Ticket(String user, String masked) {
  private static final Pattern FORM =
      Pattern.compile("ticket:([0-9a-f]+):((?:(?:[0-9a-f]{2})++:?)++)");

  /** As many as fit in a header. */
  public static final int MOST_RUNS = 48;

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

  /** At any other run, this gives nobody's token. */
  public String token(TokenHash hash, String run) {
    return masks().stream()
        .map(one -> new String(hash.mask(run, HexFormat.of().parseHex(one)), UTF_8))
        .filter(token -> TokenHash.of(token).equals(hash))
        .findAny()
        .orElse("");
  }

  /** This ticket, good also for the runs of an earlier one. */
  public Ticket and(Ticket earlier) {
    var all = Stream.concat(masks().stream(), earlier.masks().stream()).distinct();
    return new Ticket(user, all.limit(MOST_RUNS).collect(joining(":")));
  }

  private List<String> masks() {
    return Splitter.on(':').omitEmptyStrings().splitToList(masked);
  }

  public String bearer() {
    return "ticket:" + user + ":" + masked;
  }
}
