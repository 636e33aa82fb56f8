package org.seqshard.server.routes;

import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Caller;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.wire.Command;
import org.seqshard.wire.UserRecord;

/** Users and their tokens. */
public record UserRoutes(Catalog catalog) {
  public record User(String name, String role, String created) {}

  /** The only time that a token is shown; the cluster keeps its hash. */
  public record Granted(String token) {}

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/users", Access.ADMIN, this::list),
        Route.post("/v1/users", Access.ADMIN, this::grant),
        Route.delete("/v1/users", Access.ADMIN, this::revoke));
  }

  /** A node cut off from the voters goes by the users that it last knew. */
  public Caller caller(String token) {
    Optional<Caller> caller;
    try (StateHold newest = catalog.pin()) {
      caller = newest.state().userWithToken(token).map(user -> asCaller(user, true));
    } catch (SeqshardException outOfTouch) {
      caller = catalog.current().userWithToken(token).map(user -> asCaller(user, false));
    }
    return caller.orElseThrow(
        () ->
            new SeqshardException(
                ErrorCode.UNAUTHENTICATED,
                "This cluster does not know the token. It may have been revoked."));
  }

  private static Caller asCaller(UserRecord user, boolean confirmed) {
    return new Caller(user.getName(), Access.valueOf(user.getRole().name()), confirmed);
  }

  private void list(Exchange exchange) throws IOException {
    try (StateHold pin = catalog.pin()) {
      exchange.sendJson(
          pin.state().head().getUsersMap().values().stream()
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
    if (catalog.current().head().containsUsers(name) && !exchange.flag("replace")) {
      throw new SeqshardException(
          ErrorCode.CONFLICT, name + " has a token. Ask to replace it, which ends the old one.");
    }
    String token = Tokens.generate();
    AdminChanges.submit(
        catalog, exchange, Command.newBuilder().setPutUser(Tokens.user(name, role, token)));
    exchange.sendJson(new Granted(token));
  }

  private void revoke(Exchange exchange) throws IOException {
    AdminChanges.submit(
        catalog, exchange, Command.newBuilder().setRemoveUser(exchange.required("name")));
    exchange.sendJson(Map.of());
  }
}
