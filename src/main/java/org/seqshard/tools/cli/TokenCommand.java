package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.UserRoutes.User;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Add, list or revoke users' tokens.")
final class TokenCommand {
  @Command(
      name = "add",
      description = "Make a token for a user and print it. It cannot be shown again.")
  void add(
      @Parameters(paramLabel = "USER") String user,
      @Option(names = "--admin", description = "Allow changes as well as queries.") boolean admin,
      @Option(names = "--replace", description = "End the token that the user has.")
          boolean replace,
      @Mixin Connection connection)
      throws IOException {
    String token = Tokens.generate();
    // It may already be the only admin's token by the time that the command is stopped.
    var onStop = new Thread(() -> printInDoubt(token));
    try (Client client = connection.open()) {
      Runtime.getRuntime().addShutdownHook(onStop);
      client.grant(user, admin, replace, token);
      System.out.println(token);
    } catch (SeqshardException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
        printInDoubt(token);
      }
      throw e;
    } finally {
      Runtime.getRuntime().removeShutdownHook(onStop);
    }
  }

  private static void printInDoubt(String token) {
    System.err.println("Keep this token. If the change was made, it is the one that works.");
    System.out.println(token);
  }

  @Command(name = "list", description = "List the users.")
  void list(@Mixin Connection connection) throws IOException {
    try (Client client = connection.open()) {
      Terminal.table(
          List.of("user", "role", "created"),
          Stream.of(client.send(Call.get("/v1/users")).json(User[].class))
              .map(user -> List.of(user.name(), user.role(), user.created()))
              .toList());
    }
  }

  @Command(name = "revoke", description = "End a user's token.")
  void revoke(@Parameters(paramLabel = "USER") String user, @Mixin Connection connection)
      throws IOException {
    try (Client client = connection.open()) {
      client.administer(Call.delete("/v1/users").with("name", user), Object.class);
      System.out.println("Revoked the token of " + user);
    }
  }
}
