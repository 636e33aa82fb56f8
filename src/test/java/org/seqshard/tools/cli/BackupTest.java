package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.api.Versions;
import org.seqshard.server.Node;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.upkeep.BackupFolder;

class BackupTest {
  private static final String HITS =
      """
      SELECT sample, locus, strand FROM matches
      WHERE motif = 'ACGTTGCA' AND mismatches <= 1 AND inside(locus, 'gene')""";

  private final Cohort cohort = new Cohort(CohortSpec.related(1, 30_000));

  @TempDir Path folder;

  @Test
  void restoredClusterAnswersAlikeAndTakesMoreLoads() throws IOException {
    String backup = folder.resolve("backup").toString();
    try (var old = new TestCluster(folder.resolve("old"), 1);
        var fresh = new TestCluster(folder.resolve("fresh"), 3)) {
      old.load(cohort.samples(0, 2));
      assertEquals(ExitCode.OK, run(old, "backup", backup));
      old.load(cohort.samples(2, 3));
      assertEquals(ExitCode.BAD_REQUEST, run(old, "backup", backup));
      assertEquals(ExitCode.BAD_REQUEST, run(old, "backup", old.folder(0).toString()));

      damageLargestFile(Path.of(backup, "files"));
      assertFalse(run(fresh, "restore", backup) == ExitCode.OK);
      assertEquals(0, fresh.status().version());

      assertEquals(ExitCode.OK, run(old, "backup", backup, "--update"));
      assertEquals(ExitCode.OK, run(fresh, "restore", backup));
      assertEquals(2, fresh.status().version());
      assertFalse(old.query(HITS).isEmpty());
      assertEquals(old.query(HITS), fresh.query(HITS));

      old.load(cohort.samples(3, 4));
      assertEquals(3, fresh.load(cohort.samples(3, 4)));
      assertEquals(old.query(HITS), fresh.query(HITS));
      assertEquals(ExitCode.BAD_REQUEST, run(fresh, "restore", backup));
      assertEquals(ExitCode.OK, run(fresh, "check"));
    }
  }

  @Test
  void updateSparesABackupOfAnotherClusterOrOfALaterVersion() throws IOException {
    Path backup = folder.resolve("backup");
    Path label = backup.resolve("backup.json");
    try (var own = new TestCluster(folder.resolve("own"), 1);
        var other = new TestCluster(folder.resolve("other"), 1)) {
      for (int i = 0; i < 2; i++) {
        own.load(cohort.samples(i, i + 1));
        other.load(cohort.samples(i + 2, i + 3));
      }
      assertEquals(ExitCode.OK, run(own, "backup", backup.toString()));
      String labelled = Files.readString(label);
      Set<String> files = soundFiles(backup);

      for (String text : List.of(labelled, labelled.replaceAll(",\"cluster\":\"\\w+\"", ""))) {
        Files.writeString(label, text);
        assertEquals(ExitCode.BAD_REQUEST, run(other, "backup", backup.toString(), "--update"));
        assertEquals(
            ExitCode.BAD_REQUEST, run(own, "backup", backup.toString(), "--update", "--at=1"));
        assertEquals(text, Files.readString(label));
        assertEquals(files, soundFiles(backup));
      }

      assertFalse(Files.readString(label).contains("cluster"), "as release 0.1.0 wrote it");
      // Nothing tells its own cluster from one that was restored from it.
      assertEquals(ExitCode.BAD_REQUEST, run(own, "backup", backup.toString(), "--update"));
      Files.writeString(label, labelled);
      assertEquals(ExitCode.OK, run(own, "backup", backup.toString(), "--update"));
    }
  }

  /** A link to itself fails a look-up as a failing disk does. */
  @Test
  void labelThatCannotBeLookedUpIsNotTakenForMissing() throws IOException {
    Path backup = folder.resolve("backup");
    Path label = backup.resolve("backup.json");
    try (var cluster = new TestCluster(folder.resolve("own"), 1)) {
      cluster.load(cohort.samples(0, 1));
      assertEquals(ExitCode.OK, run(cluster, "backup", backup.toString()));
      Set<String> files = soundFiles(backup);
      cluster.load(cohort.samples(1, 2));
      Files.delete(label);
      Files.createSymbolicLink(label, label.getFileName());

      assertEquals(ExitCode.BAD_REQUEST, run(cluster, "backup", backup.toString(), "--update"));
      assertEquals(ExitCode.BAD_REQUEST, run(cluster, "backup", backup.toString()));

      assertTrue(Files.isSymbolicLink(label));
      assertEquals(files, soundFiles(backup));
    }
  }

  /** The node's folder is rolled back. With a damaged log too, its version leaps. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void updateSparesAVersionThatTheClusterHasLost(boolean leaps) throws IOException {
    String backup = folder.resolve("backup").toString();
    String earlier = folder.resolve("earlier").toString();
    File saved = folder.resolve("saved").toFile();
    try (var own = new TestCluster(folder.resolve("own"), 1)) {
      own.load(cohort.samples(0, 1));
      assertEquals(ExitCode.OK, run(own, "backup", earlier));
      own.stop(0);
      FileUtils.copyDirectory(own.folder(0).toFile(), saved);
      own.start(0);
      own.load(cohort.samples(1, 2));
      assertEquals(ExitCode.OK, run(own, "backup", backup));
      own.wipe(0);
      FileUtils.copyDirectory(saved, own.folder(0).toFile());
      if (leaps) {
        damageLog(own.folder(0));
      }
      own.start(0);
      long resumed = own.node(0).catalog().current().version();
      assertTrue(leaps ? resumed > 1_000_000 : resumed == 1, "version " + resumed);
      own.load(cohort.samples(2, 3));
      if (leaps) {
        // Not the command, whose table would go past System.out into the test runner's channel.
        Call keep = Call.post("/v1/versions/keep").with("count", 1);
        assertEquals(1, own.client().administer(keep, Versions.class).keep());
      }
      assertEquals(resumed + 2, own.load(cohort.samples(3, 4)));

      assertEquals(ExitCode.BAD_REQUEST, run(own, "backup", backup, "--update"));
      assertEquals(ExitCode.OK, run(own, "backup", earlier, "--update"));
    }
  }

  @Test
  void repeatedRestoreNamesTheVersionThatARecoveryGaveIt() throws IOException {
    String backup = folder.resolve("backup").toString();
    try (var old = new TestCluster(folder.resolve("old"), 1);
        var fresh = new TestCluster(folder.resolve("fresh"), 1)) {
      old.load(cohort.samples(0, 1));
      assertEquals(ExitCode.OK, run(old, "backup", backup));
      fresh.stop(0);
      damageLog(fresh.folder(0));
      fresh.start(0);
      long leapt = fresh.node(0).catalog().current().version();
      assertTrue(leapt >= 1_000_000);

      assertEquals(ExitCode.OK, run(fresh, "restore", backup));
      assertEquals(ExitCode.OK, run(fresh, "restore", backup));

      assertEquals(leapt + 2, fresh.load(cohort.samples(1, 2)));
      assertEquals(ExitCode.BAD_REQUEST, run(fresh, "restore", backup));
    }
  }

  private static void damageLog(Path node) throws IOException {
    for (File file : FileUtils.listFiles(node.toFile(), null, true)) {
      if (file.getName().startsWith("log_inprogress")) {
        Files.writeString(file.toPath(), "damage", StandardOpenOption.APPEND);
      }
    }
  }

  @Test
  void updateReplacesFilesThatCannotBeRead() throws IOException {
    Path backup = folder.resolve("backup");
    try (var cluster = new TestCluster(folder.resolve("own"), 1)) {
      cluster.load(cohort.samples(0, 1));
      assertEquals(ExitCode.OK, run(cluster, "backup", backup.toString()));
      for (String name : soundFiles(backup)) {
        Path file = backup.resolve("files").resolve(name);
        Files.delete(file);
        // Not even root can read a link to itself.
        Files.createSymbolicLink(file, file);
      }

      assertEquals(ExitCode.OK, run(cluster, "backup", backup.toString(), "--update"));
    }
    try (var fresh = new TestCluster(folder.resolve("fresh"), 1)) {
      assertEquals(ExitCode.OK, run(fresh, "restore", backup.toString()));
    }
  }

  private static Set<String> soundFiles(Path backup) throws IOException {
    try (var writer = new BackupFolder(backup).write()) {
      return writer.soundFiles();
    }
  }

  @Test
  void folderIsUsedByOneBackupOrRestoreAtATime() throws IOException {
    Path backup = folder.resolve("backup");
    try (var old = new TestCluster(folder.resolve("old"), 1);
        var fresh = new TestCluster(folder.resolve("fresh"), 1)) {
      old.load(cohort.samples(0, 1));
      assertEquals(ExitCode.OK, run(old, "backup", backup.toString()));
      try (var _ = new BackupFolder(backup).write()) {
        assertEquals(ExitCode.BAD_REQUEST, run(old, "backup", backup.toString(), "--update"));
        assertEquals(ExitCode.BAD_REQUEST, run(fresh, "restore", backup.toString()));
      }
      try (var _ = new BackupFolder(backup).keepAsItIs()) {
        assertEquals(ExitCode.BAD_REQUEST, run(old, "backup", backup.toString(), "--update"));
      }
      assertEquals(ExitCode.OK, run(fresh, "restore", backup.toString()));
    }
  }

  @Test
  void tracksOfLaterVersionsInABackupNeverShow() throws IOException {
    String backup = folder.resolve("backup").toString();
    String peaks = "SELECT chrom_start FROM regions WHERE track = 'peak'";
    Files.writeString(folder.resolve("s.fa"), ">c\nACGTTGCATGCCGATAGGCTAACGACGT\n");
    Path sheet = Files.writeString(folder.resolve("s.tsv"), "sample\tfasta\nS\ts.fa\n");
    try (var old = new TestCluster(folder.resolve("old"), 1);
        var fresh = new TestCluster(folder.resolve("fresh"), 1)) {
      assertEquals(ExitCode.OK, run(old, "load", sheet.toString()));
      addPeak(old, 5);
      assertEquals(ExitCode.OK, run(old, "backup", backup, "--at=1"));

      assertEquals(ExitCode.OK, run(fresh, "restore", backup));
      addPeak(fresh, 9);

      assertEquals(List.of("9"), fresh.query(peaks));
    }
  }

  private void addPeak(TestCluster cluster, int start) throws IOException {
    Files.writeString(folder.resolve("peak.bed"), "c\t" + start + "\t20\n");
    Path sheet = Files.writeString(folder.resolve("a.tsv"), "sample\ttrack:peak\nS\tpeak.bed\n");
    assertEquals(ExitCode.OK, run(cluster, "amend", sheet.toString()));
  }

  @Test
  void checkFailsWhenTheOnlyCopyIsDamaged() throws IOException {
    // No split may replace the file.
    var settings = TestCluster.TINY.toBuilder().setMinCopies(1).setRangeBytes(1 << 30).build();
    try (var cluster = new TestCluster(folder, 1, settings)) {
      cluster.load(cohort.samples(0, 1));
      assertEquals(ExitCode.OK, run(cluster, "check"));

      Node node = cluster.node(0);
      damage(node.store().path(node.catalog().current().ranges().getLast().getFiles(0).getName()));

      assertEquals(ExitCode.FAILED, run(cluster, "check"));
    }
  }

  private static void damageLargestFile(Path files) throws IOException {
    try (Stream<Path> all = Files.list(files)) {
      damage(all.max(Comparator.comparingLong(f -> f.toFile().length())).orElseThrow());
    }
  }

  private static void damage(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[100] ^= 1;
    Files.write(file, bytes);
  }

  private static int run(TestCluster cluster, String... arguments) {
    List<String> connection = List.of("--url=" + cluster.url(0), "--token=" + cluster.token());
    return Main.run(
        Stream.concat(Stream.of(arguments), connection.stream()).toArray(String[]::new));
  }
}
