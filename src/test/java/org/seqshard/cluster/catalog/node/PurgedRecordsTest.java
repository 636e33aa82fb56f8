package org.seqshard.cluster.catalog.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.SampleRecord;

class PurgedRecordsTest {
  private static final String SECRET = "patient-4711";

  @TempDir Path root;

  @Test
  void purgeLeavesNoNameTagOrAttributeOnAnyVoterEvenOneThatWasDown() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      var sample =
          SampleRecord.newBuilder().setName(SECRET).addTags(SECRET).putAttributes("site", SECRET);
      commit(nodes, CommitVersion.newBuilder().addStarted(sample));
      commit(nodes, CommitVersion.newBuilder().addEnded(0));
      assertFalse(filesWithSecret().isEmpty());
      nodes.kill(2);
      leavePartOfASnapshot(nodes.folder(1));

      var begin = BeginBuild.newBuilder().setBuilder(nodes.at(0).self());
      long build = nodes.at(0).submit(Command.newBuilder().setBeginBuild(begin)).orThrow().index();
      commit(nodes, CommitVersion.newBuilder().setBuild(build).setPurge(true));
      nodes.start(2);

      for (int node : nodes.all()) {
        Nodes.await(() -> !nodes.at(node).holdsPurgedRecords());
      }
      assertEquals(List.of(), filesWithSecret());
      assertEquals(4, nodes.commit(1));
      nodes.kill(0, 1, 2);
      nodes.start(0, 1, 2);
      assertEquals(4, nodes.read(2));
    }
  }

  /** As Ratis does when a transfer breaks off. */
  private static void leavePartOfASnapshot(Path node) throws IOException {
    try (var paths = Files.walk(node.resolve("seats"), 3)) {
      Path logs = paths.filter(path -> path.endsWith("current")).findAny().orElseThrow();
      Path staged = Files.createDirectories(logs.resolveSibling("tmp/snapshot-broken"));
      Files.writeString(staged.resolve("snapshot.1_1"), SECRET);
    }
  }

  private static void commit(Nodes nodes, CommitVersion.Builder commit) {
    commit.setParentVersion(nodes.read(0));
    nodes.at(0).submit(Command.newBuilder().setCommitVersion(commit)).orThrow();
  }

  private List<Path> filesWithSecret() throws IOException {
    // The lock file is left alone: closing it would release this process's lock.
    try (var paths =
        Files.walk(root).filter(p -> Files.isRegularFile(p) && !p.endsWith("in_use.lock"))) {
      List<Path> found = new ArrayList<>();
      for (Path file : paths.toList()) {
        if (Files.readString(file, ISO_8859_1).contains(SECRET)) {
          found.add(file);
        }
      }
      return found;
    } catch (NoSuchFileException | UncheckedIOException _) {
      // A node replaced a file meanwhile.
      return filesWithSecret();
    }
  }
}
