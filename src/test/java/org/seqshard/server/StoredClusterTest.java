package org.seqshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.base.Splitter;
import io.grpc.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.node.ClusterCatalog;
import org.seqshard.cluster.catalog.raft.CheckedFile;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.api.Outcome;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.index.store.FileStore;
import org.seqshard.query.gateway.Search;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.client.Progress;
import org.seqshard.upkeep.ClusterCheck;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.CatalogImage;

/**
 * Every release reads what earlier ones wrote. {@code src/test/stored-cluster/write} adds a folder.
 */
@ParameterizedClass
@CsvSource({
  "0.1.0, false",
  "0.1.0-landmarks, false",
  "format-4, false",
  "0.1.0-killed, true",
  "0.2.0-killed, true",
  "catalog-3, true"
})
class StoredClusterTest {
  private static final Path STORED = Path.of("src/test/stored-cluster");
  private static final String TOKEN = "only-for-the-stored-test-cluster-0123456789";
  private static final List<String> QUERIES =
      List.of(
          "SELECT sample, tags, tracks, contigs, bases, attributes FROM samples",
          "SELECT * FROM regions",
          "SELECT sample, locus, nearest_name(locus, 'gene'), nearest(locus, 'gene', 'same'), nearest_name(locus, 'peak') FROM matches WHERE motif = 'GATC'",
          "SELECT * FROM matches WHERE motif IN ('GCACGCCTCCCTACTGCCGATGTA', 'GATCTCTCTGAAAAGAATCTAACCACACGATGCCCGACATCAATAAATAC') AND mismatches <= 2",
          "SELECT * FROM matches WHERE motif = 'GATC' AND NOT near(locus, 'peak', 150)",
          "SELECT sample, count(*) FROM matches WHERE motif = 'ACGTN' AND mismatches <= 1 AND inside(locus, 'gene') GROUP BY sample",
          "SELECT sample, locus, nearest(locus, 'peak'), nearest_name(locus, 'gene', 'same') FROM matches WHERE motif = 'GATC'",
          "SELECT p.sample, p.name, g.name FROM regions p JOIN regions g ON overlapping(p.locus, g.locus) WHERE p.track = 'peak' AND g.track = 'gene'");

  private final Path stored;

  /** The node was killed, right after changes to its users and pins. */
  private final boolean killed;

  @TempDir Path folder;

  StoredClusterTest(String release, boolean killed) {
    this.killed = killed;
    this.stored = STORED.resolve(release);
  }

  @Test
  void nodeAnswersForEachVersionAndTakesChanges() throws IOException {
    int port = Ports.freeBlock(2);
    var setup =
        new NodeSetup(
            folder,
            Addresses.loopback(port, port + 1),
            "",
            0,
            Tokens.generate(),
            List.of(),
            Optional.empty(),
            true);
    PathUtils.copyDirectory(stored.resolve("node"), folder);
    Path state = folder.resolve("catalog/state");
    assertEquals(4, CatalogState.of(CheckedFile.read(state, CatalogImage.parser())).version());
    // Without the saved state, all of the catalog has to come from the Raft log.
    Files.delete(state);
    moveToItsNewAddress(setup);

    try (Node node = Node.start(setup);
        var client = new Client(List.of(setup.addresses().url()), TOKEN)) {
      node.join();

      assertFalse(node.catalog().current().awaitsMigration());
      assertEquals(30, client.versions().days());
      CatalogHead head = node.catalog().current().head();
      assertEquals(killed ? Set.of("admin", "ada") : Set.of("admin"), head.getUsersMap().keySet());
      assertEquals(
          killed ? Map.of("first", 1L, "last", 4L) : Map.of("first", 1L), head.getPinsMap());
      assertAnswers(client, "first", samples("version-1"));
      assertAnswers(client, "4", samples("version-4"));
      for (SampleInput sample : samples("version-4")) {
        assertEquals(
            Files.readString(STORED.resolve("inputs").resolve(sample.fasta().name())),
            client.send(Call.get("/v1/fasta").with("sample", sample.name())).text());
        assertPartsOfContigsAreExported(client, sample.name());
      }
      assertEquals(
          List.of(),
          client.send(Call.post("/v1/check")).json(ClusterCheck.Report.class).problems());
      assertEquals(new Outcome(2, false), Loader.load(client, samples("version-4")));

      // A new track in a stored sample's bins, and a new sample beside the stored text.
      List<SampleInput> later = samples("later");
      var tracks = new Amendment("B", null, Map.of(), later.get(1).tracks());
      assertEquals(
          new Outcome(5, true), Loader.amend(client, List.of(tracks), false, Progress.SILENT));
      assertEquals(new Outcome(6, true), Loader.load(client, later, true, Progress.SILENT));
      assertAnswers(client, "6", later);

      client.send(Call.post("/v1/purge").with("end_pins", true).with("wait", 0)).close();
      assertAnswers(client, "7", later);
    }
  }

  /** These samples have one spelling for the whole genome, in their directories. */
  private static void assertPartsOfContigsAreExported(Client client, String sample) {
    Supplier<Call> export = () -> Call.get("/v1/fasta").with("sample", sample);
    for (String contig :
        Splitter.on('>').omitEmptyStrings().split(client.send(export.get()).text())) {
      String letters = contig.lines().skip(1).collect(Collectors.joining());
      int start = letters.length() / 3;
      if (start > 0) {
        String region = "%s:%d-999999".formatted(contig.split("\\s", 2)[0], start + 1);
        Stream<String> lines = client.send(export.get().with("region", region)).text().lines();
        assertEquals(letters.substring(start), lines.skip(1).collect(Collectors.joining()));
      }
    }
  }

  @Test
  void backupIsRestored() throws IOException {
    try (var cluster = new TestCluster(folder, 1)) {
      String backup = stored.resolve("backup").toString();

      assertEquals(
          0, Main.run("restore", backup, "--url=" + cluster.url(0), "--token=" + cluster.token()));
      assertAnswers(cluster.client(), "4", samples("version-4"));
    }
  }

  /** As {@code --recover} does, but with no call to the old port, which may be anyone's now. */
  private static void moveToItsNewAddress(NodeSetup setup) {
    var security = new Security(setup.secret());
    String name = setup.addresses().name();
    FileStore files = FileStore.durable(setup.folder().resolve("files"));
    try (var peers =
            new Peers(security) {
              @Override
              public Channel channel(String node) {
                return super.channel(node.equals(name) ? name : Addresses.LOOPBACK + ":0");
              }
            };
        var catalog = new ClusterCatalog(setup.catalogConfig(), peers, files::has);
        var _ = RpcServer.start(setup.addresses().peerSocket(), security, catalog.services())) {
      catalog.join();
    }
  }

  private static void assertAnswers(Client client, String version, List<SampleInput> samples) {
    for (String sql : QUERIES) {
      List<String> expected = TestCluster.reference(samples, sql);
      assertFalse(expected.isEmpty(), sql);
      for (Search search : List.of(Search.SEEK, Search.LOCAL, Search.SCAN)) {
        Call call = Client.queryCall(sql).with("version", version).with("search", search);
        assertEquals(expected, client.send(call).text().lines().skip(1).sorted().toList(), sql);
      }
    }
  }

  private static List<SampleInput> samples(String sheet) throws IOException {
    return SampleSheet.read(STORED.resolve("inputs").resolve(sheet + ".tsv")).samples();
  }
}
