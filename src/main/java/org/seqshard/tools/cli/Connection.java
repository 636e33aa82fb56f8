package org.seqshard.tools.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.cli.local.ClusterFolder;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Option;

/** The options by which a command finds a cluster. */
final class Connection {
  private static final Pattern NODE_URL =
      Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?");

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      hideParamSyntax = true,
      defaultValue = "${env:SEQSHARD_URL}",
      description = "Nodes, with commas (default: SEQSHARD_URL, or the local cluster).")
  private List<String> urls = List.of();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:SEQSHARD_TOKEN}",
      description = "Default: SEQSHARD_TOKEN, or the local cluster's.")
  private @Nullable String token;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:SEQSHARD_CA}",
      description = "The cluster's ca.pem, for https (default: SEQSHARD_CA).")
  private @Nullable String caFile;

  Client open() throws IOException {
    // A variable that is set to nothing counts as unset.
    Path authority = caFile == null || caFile.isEmpty() ? null : Path.of(caFile);
    List<URI> nodes = urls.stream().filter(url -> !url.isBlank()).map(Connection::parse).toList();
    Optional<ClusterFolder> local = ClusterFolder.lastStarted();
    List<URI> localNodes = local.isPresent() ? local.get().urls() : List.of();
    boolean isLocal = nodes.stream().map(Client::canonical).allMatch(localNodes::contains);
    if (token != null
        && !nodes.isEmpty()
        && !(isLocal && checked(token).equals(local.orElseThrow().token()))) {
      return Client.ofNamedUrls(nodes, checked(token), authority);
    }
    if (nodes.isEmpty() && local.isEmpty()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "There is no local cluster. Start one with \"seqshard up\", or give --url and --token.");
    }
    // The local cluster's token is never sent anywhere else.
    if (!isLocal) {
      throw new SeqshardException(
          ErrorCode.UNAUTHENTICATED, "Give a token with --token or SEQSHARD_TOKEN.");
    }
    return new Client(
        nodes.isEmpty() ? localNodes : nodes,
        token == null ? local.orElseThrow().token() : checked(token),
        authority);
  }

  private static URI parse(String typed) {
    String url = typed.strip().replaceFirst("/$", "");
    if (!NODE_URL.matcher(url).matches()
        || URI.create(url).getHost() == null
        || URI.create(url).getPort() > 65535) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "\"%s\" is not a node's URL, such as http://127.0.0.1:7400.".formatted(typed));
    }
    return URI.create(url);
  }

  private static String checked(String token) {
    if (!token.strip().matches("\\p{Graph}+")) {
      throw new SeqshardException(ErrorCode.UNAUTHENTICATED, "A token is one word of ASCII.");
    }
    return token.strip();
  }
}
