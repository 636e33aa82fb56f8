package org.seqshard.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.common.ChildJvm;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/**
 * A lone node on a file system of its own. That needs no root where Linux lets users have
 * namespaces, and the tests are skipped elsewhere.
 */
class SmallDiskTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(1, 10_000));
  private static final Duration HUNG = Duration.ofMinutes(2);
  private static final String MOUNT =
      "unshare -rm sh -c 'mount -t tmpfs -o size=40m none \"$0\" && echo $$ && exec cat' \"$0\"";

  private final int port = Ports.freeBlock(2);
  private final String token = Tokens.generate();
  private final Client client = new Client(List.of(URI.create("http://127.0.0.1:" + port)), token);

  @TempDir Path folder;
  private Optional<Process> node = Optional.empty();
  private Process mount;
  private String namespace;

  @BeforeEach
  void startOnASmallDisk() throws IOException {
    Path disk = Files.createDirectory(folder.resolve("disk"));
    mount = new ProcessBuilder("sh", "-c", MOUNT, disk.toString()).start();
    namespace = Optional.ofNullable(mount.inputReader().readLine()).orElse("");
    assumeTrue(!namespace.isEmpty());
    Files.writeString(folder.resolve("token"), token);
    start("--create");
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    kill();
    mount.getOutputStream().close();
  }

  @ParameterizedTest
  @ValueSource(ints = {8 << 20, 0})
  void loneNodeStartsAgainThoughAnotherProgramHasFilledItsDisk(int freeBytes) throws IOException {
    assertEquals(1, Loader.load(client, COHORT.samples(0, 1)).version());
    killOnceItHasItsSpare();
    leaveFree(freeBytes);

    start("--no-tls");

    assertEquals(
        "sample\n" + Cohort.name(0) + "\n", client.query("SELECT sample FROM samples").text());
  }

  /** Without a load, whose leftovers a start would turn into room. */
  @Test
  @ExpectedToFail("journal/bugs/lone-voter-on-a-full-disk.md")
  void loneNodeStartsAgainThoughAnotherProgramHasTakenItsSpareRoomToo() throws IOException {
    killOnceItHasItsSpare();
    Files.delete(spare());
    leaveFree(0);

    launch("--no-tls");

    assertTrue(Patience.await(Duration.ofSeconds(30), this::isReady));
  }

  private void killOnceItHasItsSpare() {
    assertTrue(Patience.await(HUNG, () -> spare().toFile().length() >= 2 * Seat.SEGMENT_BYTES));
    kill();
  }

  private Path spare() {
    return disk().resolve("node/catalog/spare");
  }

  /** A start cannot delete such a folder. */
  @Test
  void checkOfAPurgeSparesUploadsThatHaveAVolumeOfTheirOwn()
      throws IOException, InterruptedException {
    kill();
    List<String> command = new ArrayList<>(inNamespace());
    command.addAll(List.of("mount", "-t", "tmpfs", "none", folder + "/disk/node/uploads"));
    assertEquals(0, new ProcessBuilder(command).start().waitFor());
    start("--no-tls");
    Path upload = Files.createFile(disk().resolve("node/uploads/under-way"));

    PurgeReport report = client.send(Call.get("/v1/purge")).json(PurgeReport.class);

    assertEquals(List.of(), report.problems());
    assertTrue(Files.exists(upload));
  }

  @Test
  void nothingThatTheNodeKeepsTakesTheRoomOfTheCatalog() throws IOException {
    var backup = new ByteArrayOutputStream();
    try (var old = new LoadCluster(folder.resolve("old"), 2)) {
      old.load(COHORT.samples(0, 1));
      old.backups().write(Optional.empty(), Set.of(), backup);
    }
    leaveFree(12 << 20);

    assertRefusedForRoom("/v1/restore", backup.toByteArray());
    assertRefusedForRoom("/v1/uploads/genome", ">chr1\nACGT\n".getBytes(UTF_8));
    var lostLines = Pattern.compile("(?m)^seqshard_audit_lost_lines_total [1-9]").asPredicate();
    assertTrue(
        Patience.await(HUNG, () -> lostLines.test(client.send(Call.get("/metrics")).text())));
  }

  private void assertRefusedForRoom(String path, byte[] body) {
    var call = new Call("POST", path, BodyPublishers.ofByteArray(body));
    var refusal = assertThrows(SeqshardException.class, () -> client.send(call), path);
    assertTrue(FullDisk.caused(refusal), refusal.getMessage());
  }

  private List<String> inNamespace() {
    return List.of("nsenter", "-U", "-m", "--preserve-credentials", "-t", namespace);
  }

  private void start(String option) throws IOException {
    launch(option);
    assertTrue(Patience.await(HUNG, this::isReady));
  }

  private void launch(String option) throws IOException {
    node =
        Optional.of(
            ChildJvm.startUnder(
                inNamespace(),
                "-Xmx512m",
                Main.class,
                "node",
                option,
                "--copies=1",
                "--port=" + port,
                "--dir=" + folder.resolve("disk/node"),
                "--token-file=" + folder.resolve("token")));
  }

  private boolean isReady() {
    try {
      client.send(Call.get("/ready")).close();
      return true;
    } catch (SeqshardException _) {
      return false;
    }
  }

  private void kill() {
    node.ifPresent(running -> running.destroyForcibly().onExit().join());
  }

  private void leaveFree(long bytes) throws IOException {
    Files.write(
        disk().resolve("other"), new byte[(int) (disk().toFile().getUsableSpace() - bytes)]);
  }

  /** As this process sees it. */
  private Path disk() {
    return Path.of("/proc", namespace, "root", folder.toString(), "disk");
  }
}
