package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.OwnerOnly;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says that a node has founded a cluster, and lists the other voters, one a line. A folder that was
 * emptied or rolled back cannot tell that. A file of its token or its secret outside it outlasts
 * it, as the node's options do, so a mark lies beside each.
 */
final class FoundingMark {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingMark.class);

  private final Path file;
  private final String node;
  private @Nullable List<String> written;

  FoundingMark(Path beside, String node) {
    this.file = Path.of(beside + ".founded-" + node.replace(':', '-')).toAbsolutePath();
    this.node = node;
  }

  /** A secret is often kept where the node cannot write, and that must hold up no founding. */
  static Stream<FoundingMark> beside(
      @Nullable Path tokenFile, @Nullable Path secretFile, String node) {
    return Stream.concat(
        Stream.ofNullable(tokenFile).map(file -> new FoundingMark(file, node)),
        Stream.ofNullable(secretFile)
            .map(file -> new FoundingMark(file, node))
            .filter(mark -> mark.exists() || mark.isWritable() || Files.notExists(secretFile)));
  }

  private boolean isWritable() {
    return Files.isWritable(file.resolveSibling("."));
  }

  boolean exists() {
    return !Files.notExists(file);
  }

  /** A mark that cannot be written may be missing for that reason. */
  boolean mayHaveFounded() {
    return exists() || !isWritable();
  }

  /** The voters to ask besides the given seeds, which may be none, or the founder alone. */
  List<String> besides(List<String> seeds) {
    List<String> more = voters().stream().filter(voter -> !seeds.contains(voter)).toList();
    if (!more.isEmpty()) {
      LOG.info("This node also asks {}. If they are gone for good, delete {}.", more, file);
    }
    return more;
  }

  /** A sound folder needs no mark, so one that cannot be read stops no start. */
  private List<String> voters() {
    try {
      return exists() ? Files.readAllLines(file) : List.of();
    } catch (IOException e) {
      LOG.warn("Cannot read which nodes have joined this one: {}", e.toString());
      return List.of();
    }
  }

  /** Leaves a mark that is there as it is. */
  synchronized void make() {
    if (written == null && !exists()) {
      write(List.of());
    }
  }

  synchronized void forgetVoters() {
    write(List.of());
  }

  /** The state must not be one that only the folder has told of. */
  synchronized void note(CatalogState state) {
    List<String> others = state.voters().stream().filter(voter -> !voter.equals(node)).toList();
    if (!others.equals(written)) {
      write(others);
    }
  }

  private void write(List<String> voters) {
    written = voters;
    try {
      OwnerOnly.write(file, String.join("\n", voters));
    } catch (IOException e) {
      LOG.warn("Give --join in place of --create, which can leave no mark: {}", e.toString());
    }
  }
}
