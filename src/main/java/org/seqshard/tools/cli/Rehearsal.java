package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.node.NodeConfig.Founding;
import org.seqshard.common.InParallel;
import org.seqshard.server.Addresses;
import org.seqshard.server.Node;
import org.seqshard.server.NodeSetup;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;

/**
 * A short life of a cluster, from which the JVM makes a node's ahead-of-time cache. The cache holds
 * the compiler's profiles, so the nodes call each other over TLS and serve real traffic. Clients
 * run in other processes, to keep their code out of those profiles.
 */
public final class Rehearsal {
  private static final int NODES = 4;
  private static final int BASES = 2_000_000;
  private static final String COHORT = " --size " + BASES;

  /** With these the cohort has several ranges a node, and turns deep at its second batch. */
  private static final long RANGE_BYTES = 4 << 20;

  private static final int DEEP_AT = 64;
  private static final int REPEATS = 400;
  private static final List<String> COMMANDS =
      List.of(
          "synth --load --samples 384 --batch 64" + COHORT,
          "bench --rate 100,400,800 --warm-up 0 --seconds 5 --connections 8 --patience 5000 --check 0"
              + COHORT);

  private final Path folder;
  private final String token = Tokens.generate();
  private final String secret = Tokens.generate();
  private final List<Addresses> addresses = new ArrayList<>();

  private Rehearsal(Path folder) {
    this.folder = folder;
    int first = Ports.freeBlock(2 * NODES);
    for (int port = first; port < first + 2 * NODES; port += 2) {
      addresses.add(new Addresses(Addresses.LOOPBACK, Addresses.LOOPBACK, port, port + 1, true));
    }
  }

  /** Takes an empty folder, the folder of the program, and where to write a client's cache. */
  public static void main(String[] args) throws IOException, InterruptedException {
    NodeCommand.logThroughSlf4j();
    var rehearsal = new Rehearsal(Path.of(args[0]));
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < NODES; index++) {
      nodes.add(Node.start(rehearsal.setup(index)));
    }
    var _ =
        InParallel.map(
            nodes,
            NODES,
            node -> {
              node.join();
              return node;
            });
    List<String> busy = List.of("@" + args[1] + "/jvm/busy.options");
    for (String command : COMMANDS) {
      rehearsal.run(args[1], busy, command.split(" "));
    }
    for (String track : List.of(Cohort.GENE, Cohort.PROMOTER)) {
      rehearsal.run(args[1], busy, "query", "--search", "local", repeatsIn(track));
    }
    rehearsal.run(
        args[1],
        List.of("@" + args[1] + "/jvm/brief.options", "-XX:AOTCacheOutput=" + args[2]),
        "query",
        "SELECT 1");
    for (Node node : nodes) {
      node.close();
    }
    System.exit(0);
  }

  /** So small a genome has no repeat that the planner would seek in the local suffixes. */
  private static String repeatsIn(String track) {
    var motifs = new Motifs(new Cohort(CohortSpec.related(1, BASES)), 1);
    var random = new SplittableRandom(1);
    return Stream.generate(() -> motifs.repeat(random))
        .limit(REPEATS)
        .collect(
            Collectors.joining(
                "', '",
                "SELECT sample, count(*) FROM matches WHERE motif IN ('",
                "') AND mismatches <= 2 AND inside(locus, '" + track + "') GROUP BY sample"));
  }

  private NodeSetup setup(int index) {
    var settings = new SettingsOptions().settings().toBuilder();
    var founding =
        new Founding(settings.setRangeBytes(RANGE_BYTES).setDeepAt(DEEP_AT).build(), token);
    return new NodeSetup(
        folder.resolve("node-" + index),
        addresses.get(index),
        "",
        0,
        secret,
        index == 0 ? List.of() : List.of(addresses.getFirst().name()),
        index == 0 ? Optional.of(founding) : Optional.empty(),
        false);
  }

  /** A client's failure is no failure of the rehearsal: a slow machine misses the rates. */
  private void run(String program, List<String> options, String... arguments)
      throws IOException, InterruptedException {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.add("@" + program + "/jvm/all.options");
    words.addAll(options);
    words.addAll(List.of("-jar", program + "/seqshard.jar"));
    words.addAll(List.of(arguments));
    var command = new ProcessBuilder(words).inheritIO();
    String urls =
        addresses.stream().map(node -> node.url().toString()).collect(Collectors.joining(","));
    command.environment().put("SEQSHARD_URL", urls);
    command.environment().put("SEQSHARD_TOKEN", token);
    command.environment().put("SEQSHARD_CA", folder.resolve("node-0/ca.pem").toString());
    command.start().waitFor();
  }
}
