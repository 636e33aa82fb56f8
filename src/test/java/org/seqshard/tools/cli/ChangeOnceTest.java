package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.cluster.catalog.LateChanges;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Versions;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.server.TestCluster;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.cli.LossyProxy.Loss;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.client.Progress;

/**
 * Every kind of change, with a call lost between the command and its node, and a rival after it.
 */
class ChangeOnceTest {
  private static TestCluster cluster;
  private static Path folder;

  enum Kind {
    LOAD,
    REPLACE,
    AMEND,
    RETAG,
    REMOVE,
    PURGE,
    PIN,
    UNPIN,
    KEEP,
    ADD_USER,
    REPLACE_TOKEN,
    REVOKE,
    UNDO_DRAIN
  }

  private record Told(int exit, String output) {}

  private interface Step {
    Told through(URI url);

    default void succeed() {
      assertEquals(ExitCode.OK, through(cluster.url(1)).exit());
    }
  }

  /** Where it can, the rival restores what was before, and so may find nothing to do. */
  private record Play(Step before, Step command, Step rival) {
    Play(Step before, Step command) {
      this(before, command, before);
    }
  }

  @BeforeAll
  static void start(@TempDir Path temporary) {
    folder = temporary;
    cluster = new TestCluster(folder.resolve("cluster"), 3);
    load("first", "ACGT", false).succeed();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static Play play(Kind kind, String name) {
    Step nothing = _ -> new Told(ExitCode.OK, "");
    Step stored = load(name, "ACGTT", true);
    Step admin = command("token", "add", name, "--admin", "--replace");
    Call pin = Call.post("/v1/pins").with("name", name);
    Call unpin = Call.delete("/v1/pins").with("name", name);
    Call keep = Call.post("/v1/versions/keep");
    return switch (kind) {
      case LOAD -> new Play(nothing, load(name, "GATTACA", false), stored);
      case REPLACE -> new Play(stored, load(name, "GATTACA", true));
      case AMEND -> new Play(amend("Oslo"), amend("Lima"));
      case RETAG -> new Play(command("retag", "first", "old"), command("retag", "first", "new"));
      case REMOVE -> new Play(stored, command("remove", name));
      case PURGE ->
          new Play(
              all(stored, command("retag", name, "old"), command("retag", name, "new")),
              ChangeOnceTest::purge,
              command("remove", name));
      case PIN -> new Play(nothing, call(pin), all(call(pin), call(unpin)));
      case UNPIN -> new Play(call(pin), call(unpin));
      case KEEP -> new Play(call(keep.with("count", 50)), call(keep.with("count", 40)));
      case ADD_USER -> new Play(nothing, command("token", "add", name), admin);
      case REPLACE_TOKEN -> new Play(admin, command("token", "add", name, "--replace"));
      case REVOKE -> new Play(admin, command("token", "revoke", name));
      case UNDO_DRAIN ->
          new Play(ChangeOnceTest::beginDrain, command("drain", "--undo", cluster.name(2)));
    };
  }

  static Stream<Arguments> kindsAndLosses() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(Loss.values()).map(loss -> Arguments.of(kind, loss)));
  }

  @ParameterizedTest
  @MethodSource("kindsAndLosses")
  void changeIsMadeOnceBeforeItsRivalOrNever(Kind kind, Loss loss) throws IOException {
    Play play = play(kind, kind + "-" + loss);
    play.before().succeed();
    State before = State.now();
    List<State> states = new CopyOnWriteArrayList<>();
    Runnable rival =
        () -> {
          states.add(State.now());
          play.rival().succeed();
          states.add(State.now());
        };

    try (var proxy = new LossyProxy(cluster.url(0), loss, rival)) {
      Told told = play.command().through(proxy.url());
      if (loss != Loss.REPLY) {
        rival.run();
      }
      proxy.deliverLate();

      assertEquals(states.getLast(), State.now(), "the rival's change stands");
      if (loss == Loss.CLIENT) {
        assertEquals(before, states.getFirst());
      } else {
        assertNotEquals(before, states.getFirst());
        requireTrue(told, kind, before, states.getFirst());
      }
    }
  }

  private static void requireTrue(Told told, Kind kind, State before, State after) {
    if (kind == Kind.PURGE) {
      var ended = before.versions().stream().map(Versions.Version::version).toList();
      assertTrue(told.output().contains("Ended versions " + ended), told::output);
    } else {
      assertEquals(ExitCode.OK, told.exit());
    }
    if (kind.compareTo(Kind.PURGE) < 0) {
      assertEquals(before.newest() + 1, after.newest());
      assertEquals("version " + after.newest(), told.output().lines().toList().getLast());
    }
  }

  @Test
  void indexCoversNoChangeThatItsReaderCouldNotSee() {
    Client client = cluster.client();
    Versions before = client.versions();
    var rival = CompletableFuture.runAsync(() -> client.commit(tagging("rival")));
    Versions seen = before;
    for (Versions next = seen; next.versions().getLast().equals(before.versions().getLast()); ) {
      assertFalse(rival.isCompletedExceptionally());
      seen = next;
      next = client.versions();
    }
    rival.join();
    Call late = Call.post("/v1/changes", tagging("late")).with("since_index", seen.index());

    var refusal = assertThrows(SeqshardException.class, () -> client.send(cluster.url(0), late));

    assertEquals(LateChanges.SAMPLES_REFUSAL, refusal.getMessage());
  }

  private static Change tagging(String tag) {
    var sample = new Change.Sample("first", null, List.of(tag), null, null);
    return new Change(List.of(sample), false, null);
  }

  @Test
  void adminWhoseReplyIsLostAsTheirOwnTokenIsReplacedHasTheNewOne() throws IOException {
    String old = command("token", "add", "own", "--admin").through(cluster.url(0)).output().strip();

    try (var proxy = new LossyProxy(cluster.url(0), Loss.REPLY, () -> {})) {
      Told told = run(proxy.url(), old, "token", "add", "own", "--admin", "--replace");

      assertEquals(ExitCode.OK, told.exit());
      assertTrue(works(told.output().strip()));
      assertFalse(works(old));
    }
  }

  @Test
  void onlyAdminWhoLosesTheReplyToAPlainCallThatReplacesTheirTokenKeepsOne() throws IOException {
    try (var lone = new TestCluster(folder.resolve("lone"), 1);
        var proxy = new LossyProxy(lone.url(0), Loss.REPLY, () -> {});
        var client = Client.ofNamedUrls(List.of(proxy.url()), lone.token(), null)) {
      Call replace = Call.post("/v1/users?name=admin&role=admin&replace=true");
      assertThrows(SeqshardException.class, () -> client.send(replace));

      Path spares = lone.folder(0).resolve("spare-tokens");
      try (var renewed = new Client(List.of(lone.url(0)), Files.readAllLines(spares).getLast())) {
        assertEquals(0, renewed.versions().versions().getLast().version());
        renewed.send(Call.post("/v1/users?name=other&role=admin&replace=true")).close();
      }
      assertEquals(1, Files.readString(spares).strip().lines().count());
      assertEquals(
          "rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(spares)));
      assertEquals(
          ErrorCode.UNAUTHENTICATED, assertThrows(SeqshardException.class, lone::status).code());
    }
  }

  @Test
  void nodeThatCannotKeepASpareTokenSendsItsCallerElsewhere() throws IOException {
    try (var lone = new TestCluster(folder.resolve("unwritable"), 1)) {
      Files.createDirectory(lone.folder(0).resolve("spare-tokens"));
      Call replace = Call.post("/v1/users?name=admin&role=admin&replace=true");

      var refusal =
          assertThrows(SeqshardException.class, () -> lone.client().send(lone.url(0), replace));

      assertEquals(ErrorCode.UNAVAILABLE, refusal.code());
      assertEquals(0, lone.status().version());
    }
  }

  private static boolean works(String token) {
    try (var client = new Client(List.of(cluster.url(0)), token)) {
      return client.versions().index() > 0;
    } catch (SeqshardException _) {
      return false;
    }
  }

  @Test
  void restoreWhoseReplyIsLostNamesItsVersionAndSoDoesARepeat() throws IOException {
    String backup = folder.resolve("backup").toString();
    command("backup", backup).succeed();
    String version = "version " + State.now().newest();

    try (var fresh = new TestCluster(folder.resolve("fresh"), 1);
        var proxy = new LossyProxy(fresh.url(0), Loss.REPLY, () -> {})) {
      for (URI url : List.of(proxy.url(), fresh.url(0))) {
        Told told = run(url, fresh.token(), "restore", backup);

        assertEquals(ExitCode.OK, told.exit());
        assertEquals(version, told.output().strip());
      }
    }
  }

  @Test
  void mistakeInOneOptionOfVersionsLeavesTheOthersUndone() {
    State before = State.now();

    Told told = command("versions", "--pin", "new", "--unpin", "mistyped").through(cluster.url(0));

    assertEquals(ExitCode.BAD_REQUEST, told.exit());
    assertEquals(before, State.now());
  }

  @Test
  void callWithABodyIsDroppedIfItsClientHasHungUp() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.url(0).getPort())) {
      String call =
          "POST /v1/users?name=gone HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}"
              .formatted(cluster.token());
      socket.getOutputStream().write(call.getBytes(UTF_8));
      socket.shutdownOutput();
      var _ = socket.getInputStream().readAllBytes();
    }

    assertFalse(State.now().users().contains("gone"));
  }

  @Test
  void ofSeveralCallsAtOnceForANewUserOneGetsAToken() {
    List<Boolean> granted =
        InParallel.sideBySide(
            List.of(0, 1, 2, 0, 1, 2),
            node -> {
              try {
                Call add = Call.post("/v1/users").with("name", "twin");
                cluster.client().send(cluster.url(node), add).close();
                return true;
              } catch (SeqshardException _) {
                return false;
              }
            });

    assertEquals(1, Collections.frequency(granted, true));
  }

  @Test
  void idThatIsUsedAgainDoesNotPassForAnotherChange() {
    long index = cluster.client().versions().index();
    Call add = Call.post("/v1/pins").with("change_id", "1").with("since_index", index);
    cluster.client().send(add.with("name", "one")).close();
    cluster.client().send(add.with("name", "one")).close();

    var refusal =
        assertThrows(SeqshardException.class, () -> cluster.client().send(add.with("name", "two")));

    assertEquals(true, refusal.details().get("void"));
  }

  @Test
  void emptyIdIsRefused() {
    Call keep = Call.post("/v1/versions/keep?count=50&change_id=&since_index=0");

    var refusal = assertThrows(SeqshardException.class, () -> cluster.client().send(keep));

    assertEquals(ErrorCode.BAD_INPUT, refusal.code());
  }

  private record State(
      List<String> samples,
      List<Versions.Version> versions,
      int keep,
      String users,
      List<Boolean> draining) {
    static State now() {
      Versions retained = cluster.client().versions();
      // A drain shows at once only on the node that took it.
      var status = cluster.client().send(cluster.url(0), Call.get("/v1/status"));
      return new State(
          cluster.query("SELECT sample, bases, tags, attributes FROM samples"),
          retained.versions(),
          retained.keep(),
          cluster.client().send(Call.get("/v1/users")).text(),
          status.json(ClusterStatus.class).nodes().stream()
              .map(ClusterStatus.Node::draining)
              .toList());
    }

    long newest() {
      return versions.getLast().version();
    }
  }

  /** Not the command, which would keep notes in the home folder. */
  private static Step load(String name, String bases, boolean replace) {
    var fasta = InputFile.ofText(name, ">a\n" + bases.repeat(20));
    var samples = List.of(new SampleInput(name, List.of(), Map.of(), fasta, Map.of()));
    return step(
        client -> "version " + Loader.load(client, samples, replace, Progress.SILENT).version());
  }

  /** As the versions command sends it, whose table would go past System.out. */
  private static Step call(Call change) {
    return step(client -> client.administer(change, Versions.class).toString());
  }

  private static Step step(Function<Client, String> work) {
    return url -> {
      try (Client client = Client.ofNamedUrls(List.of(url), cluster.token(), null)) {
        return new Told(ExitCode.OK, work.apply(client));
      } catch (SeqshardException e) {
        return new Told(ExitCode.of(e.code()), "");
      }
    };
  }

  private static Step amend(String site) {
    Path sheet = folder.resolve(site + ".tsv");
    var _ = Uncheck.get(() -> Files.writeString(sheet, "sample\tsite\nfirst\t" + site + "\n"));
    return command("amend", sheet.toString());
  }

  /** Exits with 4 if old files are left, which they are for some seconds. */
  private static Told purge(URI url) {
    return command("purge", "--end-pins", "--wait", "0").through(url);
  }

  private static Told beginDrain(URI unused) {
    Call drain = Call.post("/v1/drain").with("node", cluster.name(2));
    cluster.client().send(cluster.url(0), drain).close();
    return new Told(ExitCode.OK, "");
  }

  private static Step all(Step... steps) {
    return _ -> {
      Stream.of(steps).forEach(Step::succeed);
      return new Told(ExitCode.OK, "");
    };
  }

  private static Step command(String... args) {
    return url -> run(url, cluster.token(), args);
  }

  private static Told run(URI url, String token, String... args) {
    List<String> line = new ArrayList<>(List.of(args));
    line.addAll(List.of("--url", url.toString(), "--token", token));
    var output = new ByteArrayOutputStream();
    PrintStream before = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      return new Told(Main.run(line.toArray(String[]::new)), output.toString(UTF_8));
    } finally {
      System.setOut(before);
    }
  }
}
