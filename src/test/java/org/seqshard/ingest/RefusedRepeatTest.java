package org.seqshard.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.common.ChildJvm;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Readiness;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class RefusedRepeatTest {
  @Test
  void changeThatNoLongerFitsStillGetsItsOutcome(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2)) {
      var node = cluster.nodes.getFirst();
      var change = cluster.upload(new Cohort(CohortSpec.related(1, 10_000)).samples(0, 1));
      long since = cluster.catalog.state().index();
      LongFunction<OpenChange> open =
          id -> OpenChange.named(cluster.catalog.at(node.name), id, since);
      var made = node.loads.commit(change, open.apply(1));
      var refusal = new SeqshardException(ErrorCode.TOO_LARGE, "No room.");

      assertEquals(made, Loads.refuseUnlessMade(open.apply(1), refusal));
      var other =
          assertThrows(
              SeqshardException.class, () -> Loads.refuseUnlessMade(open.apply(2), refusal));
      assertEquals(ErrorCode.TOO_LARGE, other.code());
    }
  }

  /** A smaller heap stands in for a catalog that has grown. */
  @Test
  void repeatThatIsTooLargeForItsNodeIsToldThatItWasMade(@TempDir Path folder) throws IOException {
    List<String> names = IntStream.range(0, 60).mapToObj(i -> "S" + i).toList();
    List<String> tags = Collections.nCopies(16_000, "a");
    var change =
        new Change(
            names.stream().map(name -> new Change.Sample(name, null, tags, null, null)).toList(),
            false,
            null);
    try (var cluster = new TestCluster(folder, 1)) {
      var fasta = InputFile.ofText("a.fa", ">c\nACGT\n");
      cluster.load(
          names.stream()
              .map(name -> new SampleInput(name, List.of(), Map.of(), fasta, Map.of()))
              .toList());
      Call retag =
          Call.post("/v1/changes", change)
              .with("since_index", cluster.client().versions().newestIndex());
      Function<String, Outcome> send =
          id -> cluster.client().send(retag.with("change_id", id)).json(Outcome.class);
      assertEquals(new Outcome(2, true), send.apply("first"));
      cluster.stop(0);

      Process small = startWithASmallHeap(cluster, folder);
      try {
        var readiness = new Readiness(cluster.client());
        assertTrue(Patience.await(Duration.ofMinutes(3), () -> readiness.serves(cluster.url(0))));

        assertEquals(new Outcome(2, true), send.apply("first"));
        var other = assertThrows(SeqshardException.class, () -> send.apply("other"));
        assertEquals(ErrorCode.TOO_LARGE, other.code());
      } finally {
        small.destroyForcibly().onExit().join();
      }
    }
  }

  private static Process startWithASmallHeap(TestCluster cluster, Path folder) throws IOException {
    int peerPort = HostAndPort.fromString(cluster.name(0)).getPort();
    // A closed server keeps its port until Netty next selects.
    Ports.requireFree(peerPort);
    return ChildJvm.start(
        "-Xmx256m",
        Main.class,
        "node",
        "--dir=" + cluster.folder(0),
        "--port=" + cluster.url(0).getPort(),
        "--peer-port=" + peerPort,
        "--secret-file=" + Files.writeString(folder.resolve("secret"), cluster.secret()));
  }
}
