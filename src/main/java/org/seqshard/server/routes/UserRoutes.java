package org.seqshard.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.common.Disk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Greeting;
import org.seqshard.common.api.NewToken;
import org.seqshard.common.api.TokenHash;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Caller;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Greeter;
import org.seqshard.server.http.Route;
import org.seqshard.wire.Command;
import org.seqshard.wire.UserRecord;

/**
 * Users and their tokens.
 *
 * @param spareTokens the file for tokens whose loss with a reply could leave no admin
 */
public record UserRoutes(Catalog catalog, Path spareTokens) {
  public record User(String name, String role, String created) {}

  /** The only time that a token is shown; the cluster keeps its hash. */
  public record Granted(String token) {}

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/users", Access.ADMIN, this::list),
        Route.post("/v1/users", Access.ADMIN, this::grant),
        Route.delete("/v1/users", Access.ADMIN, this::revoke));
  }

  public Caller caller(String token) {
    return find(
        (state, sure) -> state.userWithToken(token).map(user -> asCaller(user, sure, state)));
  }

  /** For the node that has this URL. */
  public Greeter greeter(URI own) {
    return new Greeter(
        url -> url.equals(Greeting.spelling(own)),
        url ->
            catalog.current().nodes().values().stream()
                .anyMatch(node -> url.equals(Greeting.spelling(URI.create(node.getHttpUrl())))),
        id -> find((state, _) -> hashWithId(state, id)));
  }

  private static Optional<TokenHash> hashWithId(CatalogState state, String id) {
    return state.head().getUsersMap().values().stream()
        .map(user -> new TokenHash(HashCode.fromBytes(user.getTokenHash().toByteArray())))
        .filter(hash -> hash.id().equals(id))
        .findAny();
  }

  /** A node cut off from the voters goes by the users that it last knew, and is not sure. */
  private <T> T find(BiFunction<CatalogState, Boolean, Optional<T>> lookUp) {
    Optional<T> found;
    try (StateHold newest = catalog.hold()) {
      found = lookUp.apply(newest.state(), true);
    } catch (SeqshardException outOfTouch) {
      // The token may be newer than what it knows.
      return lookUp.apply(catalog.current(), false).orElseThrow(() -> outOfTouch);
    }
    return found.orElseThrow(
        () ->
            new SeqshardException(
                ErrorCode.UNAUTHENTICATED,
                "This cluster does not know the token. It may have been revoked."));
  }

  private static Caller asCaller(UserRecord user, boolean confirmed, CatalogState state) {
    return new Caller(
        user.getName(), Access.valueOf(user.getRole().name()), confirmed, state.epoch());
  }

  private void list(Exchange exchange) throws IOException {
    try (StateHold hold = catalog.hold()) {
      exchange.sendJson(
          hold.state().head().getUsersMap().values().stream()
              .map(UserRoutes::describe)
              .sorted(Comparator.comparing(User::name))
              .toList());
    }
  }

  private static User describe(UserRecord user) {
    return new User(
        user.getName(),
        user.getRole().name().toLowerCase(Locale.ROOT),
        Instant.ofEpochSecond(user.getCreatedMillis() / 1000).toString());
  }

  private void grant(Exchange exchange) throws IOException {
    String name = exchange.required("name");
    UserRecord.Role role =
        switch (exchange.parameter("role").orElse("reader")) {
          case "reader" -> UserRecord.Role.READER;
          case "admin" -> UserRecord.Role.ADMIN;
          default -> throw new SeqshardException(ErrorCode.BAD_INPUT, "A role is reader or admin.");
        };
    byte[] body = ChangeCalls.hasId(exchange) ? exchange.body() : exchange.unusedBody();
    // A repeat could not show a token that the first try had drawn.
    String token = ChangeCalls.hasId(exchange) ? null : Tokens.generate();
    UserRecord user =
        UserRecord.newBuilder()
            .setName(name)
            .setRole(role)
            .setTokenHash(
                hash(token == null ? Json.readRequest(body, NewToken.class) : NewToken.of(token)))
            .build();
    boolean replace = exchange.flag("replace");
    if (token != null && replace && name.equals(exchange.caller().name())) {
      keepSpare(token);
    }
    new ChangeCalls(catalog).submit(exchange, body, () -> put(user, replace));
    exchange.sendJson(token == null ? Map.of() : new Granted(token));
  }

  /** Adds a line, since a call that is then refused must not displace the token in force. */
  private void keepSpare(String token) {
    try (OutputStream out = OwnerOnly.append(spareTokens)) {
      // A full disk may have cut the last line short.
      out.write(("\n" + token).getBytes(UTF_8));
      Disk.syncWithParents(spareTokens);
    } catch (IOException e) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "This node cannot write a spare of your new token. Ask another, or give a change_id.",
          e);
    }
  }

  private static ByteString hash(NewToken token) {
    String hash = token.tokenSha256();
    if (hash == null || !hash.matches("\\p{XDigit}{64}")) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "With a change_id, give token_sha256 as 64 hexadecimal digits.");
    }
    return ByteString.fromHex(hash);
  }

  /** The catalog refuses the command if the user changes after this look. */
  private Command.Builder put(UserRecord user, boolean replace) {
    Map<String, UserRecord> users = catalog.current().head().getUsersMap();
    if (users.containsKey(user.getName()) && !replace) {
      throw new SeqshardException(
          ErrorCode.CONFLICT,
          user.getName() + " has a token. Ask to replace it, which ends the old one.");
    }
    if (users.values().stream().anyMatch(old -> old.getTokenHash().equals(user.getTokenHash()))) {
      throw new SeqshardException(ErrorCode.CONFLICT, "That token is in use. Draw a new one.");
    }
    return Command.newBuilder().setPutUser(user);
  }

  private void revoke(Exchange exchange) throws IOException {
    String name = exchange.required("name");
    new ChangeCalls(catalog).submit(exchange, () -> Command.newBuilder().setRemoveUser(name));
    exchange.sendJson(Map.of());
  }
}
