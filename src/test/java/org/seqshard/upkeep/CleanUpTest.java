package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Recovery;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FileKind;

/** The catalog is wrong, and the nodes' files are all that is left of an acknowledged version. */
class CleanUpTest {
  @TempDir Path folder;

  @Test
  void nothingIsDeletedWhileARangeHasNoReplica() {
    try (var test = new SteppedCluster(folder, 2, 1 << 30)) {
      test.load();
      Set<String> files = Set.copyOf(test.node(0).store.names());
      var wrong = test.state().toImage().toBuilder();
      wrong
          .getRangesBuilderList()
          .forEach(
              range ->
                  range
                      .clearReplicas()
                      .getFilesBuilderList()
                      .forEach(file -> file.setName("0".repeat(32))));

      test.cluster.catalog.replace(CatalogState.of(wrong.build()));
      test.tidyForLong();

      assertEquals(files, Set.copyOf(test.node(0).store.names()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gone back", "number used again", "recovered", "recovered at once"})
  void filesOfAVersionThatTheCatalogHasLostAreSetAside(String how) {
    try (var test = new SteppedCluster(folder, 2, 1 << 30)) {
      test.load();
      CatalogState first = test.state();
      test.tidyForLong();
      test.load();
      if (!how.endsWith("at once")) {
        test.tidyForLong();
      }
      Node before = test.node(0);
      Set<String> files = test.filesOf(before);
      assertFalse(Files.exists(before.store.setAsideFolder()));

      before.kill();
      test.cluster.catalog.replace(first);
      if (how.startsWith("recovered")) {
        var leapt = first.toImage().toBuilder().setHead(Recovery.pastLostVersions(first.head(), 0));
        test.cluster.catalog.replace(CatalogState.of(leapt.build()));
      } else if (how.equals("number used again")) {
        var commit = CommitVersion.newBuilder().setParentVersion(1);
        test.cluster
            .catalog
            .submit(Command.newBuilder().setCommitVersion(commit).setTimeMillis(1))
            .orThrow();
      }
      Node after = before.restart();
      test.tidyForLong();

      List<String> kept = FileStore.scratch(after.store.setAsideFolder()).names();
      assertTrue(kept.containsAll(files));
      assertFalse(after.store.names().containsAll(files));
    }
  }

  @Test
  @ExpectedToFail("journal/bugs/new-node-sets-files-aside.md")
  void nodeThatCameEmptyAfterALeapSetsNothingAside() {
    try (var test = new SteppedCluster(folder, 2, 1 << 30)) {
      CatalogState state = test.state();
      var leapt = state.toImage().toBuilder().setHead(Recovery.pastLostVersions(state.head(), 0));
      test.cluster.catalog.replace(CatalogState.of(leapt.build()));
      Node node = test.node(0);
      Upkeep upkeep = test.upkeep(node);
      try (var ofABuild = node.store.create(FileKind.TEXT)) {
        ofABuild.writeLong(1);
        var _ = ofABuild.finish();
      }

      upkeep.tidy();

      assertFalse(Files.exists(node.store.setAsideFolder()));
    }
  }
}
