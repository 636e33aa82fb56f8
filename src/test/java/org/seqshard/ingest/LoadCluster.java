package org.seqshard.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOFunction;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.cluster.net.Security;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.cluster.replica.FileService;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Locus;
import org.seqshard.common.Strand;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.index.bins.DeltaFasta;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplateIndex;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.ingest.purge.Purge;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.ingest.table.PackedStages;
import org.seqshard.query.gateway.Gateway;
import org.seqshard.query.gateway.Search;
import org.seqshard.query.shard.ShardService;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.reference.Reference;
import org.seqshard.upkeep.Backups;
import org.seqshard.upkeep.CheckService;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;
import org.seqshard.wire.IngestGrpc;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Order;
import org.seqshard.wire.Output;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.RoomReport;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Settings;
import org.seqshard.wire.Source;

/** Nodes on real sockets over a catalog in memory, with a hook before each call between them. */
public final class LoadCluster implements AutoCloseable {
  private static final Security SECURITY = new Security("secret".repeat(6));
  public static final Settings SETTINGS =
      Settings.newBuilder()
          .setBinRadius(200)
          .setHalo(100)
          .setStride(2)
          .setRangeBytes(1 << 30)
          .setMinCopies(2)
          .build();

  public final MemoryCatalog catalog;
  public final List<Node> nodes;
  public volatile Consumer<Call> beforeCall = _ -> {};

  /** The most that a node reports to be free on its disk. */
  public volatile long freeBytes = Long.MAX_VALUE;

  public record Call(Node caller, String node, String method) {}

  public LoadCluster(Path folder, int size) {
    this(folder, size, SETTINGS);
  }

  public LoadCluster(Path folder, int size, Settings settings) {
    int port = Ports.freeBlock(size);
    List<String> names = IntStream.range(0, size).mapToObj(i -> "127.0.0.1:" + (port + i)).toList();
    catalog = new MemoryCatalog(settings, names);
    nodes =
        IntStream.range(0, size)
            .mapToObj(i -> new Node(names.get(i), port + i, folder.resolve("node-" + i)))
            .collect(Collectors.toCollection(CopyOnWriteArrayList::new));
  }

  public final class Node {
    public final String name;
    public final FileCopy copy;
    private final Supplier<Node> nextRun;
    final Path scratch;
    public final FileStore store;
    public final Loads loads;
    public final Peers peers =
        new Peers(SECURITY) {
          @Override
          public Channel channel(String node) {
            return ClientInterceptors.intercept(super.channel(node), hook(node));
          }
        };
    public final ShardService shard;
    private final Gateway gateway;
    private final RpcServer server;

    Node(String name, int port, Path folder) {
      this.name = name;
      this.scratch = folder.resolve("scratch");
      this.store = FileStore.scratch(folder.resolve("files"));
      var view = catalog.at(name);
      this.nextRun = () -> new Node(name, port, folder);
      this.copy = new FileCopy(name, store, peers, view::isUp);
      this.loads = new Loads(view, peers, store, scratch, copy);
      this.shard = new ShardService(store, Rumours.NONE);
      this.gateway = new Gateway(view, peers, shard);
      // A closed server keeps its port until Netty next selects.
      Ports.requireFree(port);
      this.server =
          RpcServer.start(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              SECURITY,
              List.of(
                  loads.service(),
                  new FileService(copy, store),
                  new CheckService(view, store),
                  shard,
                  gateway.partialSumService()));
    }

    private ClientInterceptor hook(String node) {
      return new ClientInterceptor() {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(
            MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
          if (!method.equals(IngestGrpc.getObeyMethod())) {
            beforeCall.accept(
                new Call(Node.this, node, String.valueOf(method.getBareMethodName())));
            ClientCall<Q, R> call = next.newCall(method, options);
            return method.equals(IngestGrpc.getReportRoomMethod()) ? withLessRoom(call) : call;
          }
          return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void sendMessage(Q order) {
              beforeCall.accept(new Call(Node.this, node, stepOf((Order) order)));
              super.sendMessage(order);
            }
          };
        }
      };
    }

    /** For a change that has no id. */
    public OpenChange open(Optional<Long> sinceIndex) {
      return OpenChange.unnamed(catalog.at(name), sinceIndex);
    }

    public Outcome commit(Change change, Optional<Long> since) {
      return loads.commit(change, since, open(Optional.empty()));
    }

    public PurgeReport purge(boolean endPins, Optional<Long> sinceIndex) {
      Purge.Tickets tickets =
          attempt ->
              sinceIndex.isPresent()
                  ? attempt.apply(open(sinceIndex))
                  : OpenChange.untilInTime(catalog.at(name), attempt);
      return loads.purge(tickets, endPins, Optional.empty(), 0);
    }

    /** Starts a killed node again, which reports the ranges that it holds. */
    public Node restart() {
      NodeRecord before = Objects.requireNonNull(catalog.state().nodes().get(name));
      var join = JoinNode.newBuilder().setNode(before.toBuilder().setBoot(before.getBoot() + 1));
      for (Range range : catalog.state().ranges()) {
        if (range.getFilesList().stream().allMatch(store::holds)) {
          join.putHoldings(range.getId(), Ranges.fingerprint(range.getFilesList()));
        }
      }
      catalog.submit(MemoryCatalog.joining(join)).orThrow();
      Node next = nextRun.get();
      nodes.set(nodes.indexOf(this), next);
      catalog.setDownFor(name, Duration.ZERO);
      return next;
    }

    public void kill() {
      catalog.setDownFor(name, Duration.ofMinutes(1));
      peers.close();
      server.close();
      loads.close();
      shard.close();
    }

    Change.Sample upload(SampleInput sample) {
      String genome = read(sample.fasta(), in -> loads.uploadGenome(in, sample.name())).upload();
      return withTracks(sample, genome);
    }

    /** As deltas against the first of them. */
    List<Change.Sample> uploadCoded(List<SampleInput> samples) {
      return uploadCoded(samples, _ -> {});
    }

    /** Tells the template's name before any genome is sent. */
    List<Change.Sample> uploadCoded(List<SampleInput> samples, Consumer<String> template) {
      try (var words = new Spill(scratch);
          var own = new Spill(scratch)) {
        MemorySegment text =
            read(samples.getFirst().fasta(), in -> DeltaFasta.found(in, "a", words, own));
        var name =
            Optional.of(loads.templates().upload(streamOf(words), Optional.empty()).template());
        name.ifPresent(template);
        var index = new TemplateIndex(Template.of(text));
        return samples.stream().map(sample -> uploadCoded(sample, index, name)).toList();
      }
    }

    private Change.Sample uploadCoded(
        SampleInput sample, TemplateIndex index, Optional<String> template) {
      try (var pieces = new Spill(scratch)) {
        boolean related = read(sample.fasta(), in -> DeltaFasta.code(in, "b", index, pieces));
        assertTrue(related);
        return withTracks(
            sample,
            loads.uploadPackedGenome(streamOf(pieces), "b", template, Optional.empty()).upload());
      }
    }

    private static InputStream streamOf(Spill bytes) {
      return new ByteArrayInputStream(bytes.read().toArray(ValueLayout.JAVA_BYTE));
    }

    private Change.Sample withTracks(SampleInput sample, String genome) {
      var target = new TrackTarget.OfUpload(genome, null);
      var tracks =
          Maps.toMap(sample.tracks().keySet(), t -> upload(sample.tracks().get(t), target));
      return new Change.Sample(sample.name(), genome, sample.tags(), sample.attributes(), tracks);
    }

    String upload(TrackInput track, TrackTarget target) {
      return read(track.file(), in -> loads.uploadTrack(in, "track", track.options(), target))
          .upload();
    }
  }

  private <Q, R> ClientCall<Q, R> withLessRoom(ClientCall<Q, R> call) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              @SuppressWarnings("unchecked") // R is RoomReport.
              public void onMessage(R reply) {
                var room = ((RoomReport) reply).toBuilder();
                super.onMessage(
                    (R) room.setFreeBytes(Math.min(room.getFreeBytes(), freeBytes)).build());
              }
            },
            headers);
      }
    };
  }

  /** Orders share one method, so they go by what they ask for. */
  private static String stepOf(Order order) {
    if (order.hasDiscard()) {
      return "Discard";
    }
    if (!order.hasMake()) {
      return order.hasSpread() ? "Spread" : order.hasDrop() ? "Drop" : "Fetch";
    }
    if (order.getMake().getRange().getKind() == RangeKind.SUFFIX_RANGE) {
      return "MergeSuffixes";
    }
    ByteString stage = order.getMake().getStage();
    return !stage.isEmpty() && PackedStages.unpack(stage).hasDescribe() ? "Describe" : "BuildBins";
  }

  public List<Node> live() {
    return nodes.stream().filter(node -> catalog.at(node.name).isUp(node.name)).toList();
  }

  /** Spreads the samples over the live nodes. */
  public Change upload(List<SampleInput> samples) {
    List<Node> live = live();
    return new Change(
        IntStream.range(0, samples.size())
            .mapToObj(i -> live.get(i % live.size()).upload(samples.get(i)))
            .toList(),
        false,
        null);
  }

  public Outcome load(List<SampleInput> samples) {
    return commit(upload(samples));
  }

  public Outcome commit(Change change) {
    return commit(change, Long.MAX_VALUE);
  }

  public Outcome commit(Change change, long since) {
    return live().getFirst().commit(change, Optional.of(since));
  }

  public Backups backups() {
    Node node = nodes.getFirst();
    return new Backups(catalog.at(node.name), node.store, node.copy, node.loads.turns());
  }

  public long restore(byte[] backup) {
    var open = nodes.getFirst().open(Optional.empty());
    return backups().restore(new ByteArrayInputStream(backup), open);
  }

  public long suffixEntries() {
    long entries = 0;
    for (Range range : catalog.state().ranges(RangeKind.SUFFIX_RANGE)) {
      Node replica =
          nodes.stream().filter(n -> n.name.equals(range.getReplicas(0))).findAny().orElseThrow();
      entries +=
          replica.store.open(range.getFilesList()).stream().mapToLong(SuffixRuns::entries).sum();
    }
    return entries;
  }

  public void assertTwoLiveCopies() {
    for (Range range : catalog.state().ranges()) {
      long whole =
          live().stream()
              .filter(node -> range.getReplicasList().contains(node.name))
              .filter(node -> range.getFilesList().stream().allMatch(node.store::holds))
              .count();
      assertTrue(whole >= 2, range::toString);
    }
  }

  /** By export, by their regions, and by hits all along them, within each track and anywhere. */
  public void assertHoldsExactly(List<SampleInput> samples) {
    for (SampleInput sample : samples) {
      var exported = new ByteArrayOutputStream();
      live().getLast().loads.exportGenome(sample.name(), null, () -> exported);
      assertEquals(
          unwrapped(read(sample.fasta(), LoadCluster::text)), unwrapped(exported.toString(UTF_8)));
    }
    assertVersionHolds(catalog.state().version(), samples);
  }

  /** The same without the export, which reads only the newest version. */
  public void assertVersionHolds(long version, List<SampleInput> samples) {
    Node node = live().getLast();
    var reference = new Reference(samples);
    CatalogState state = catalog.state();
    Gateway gateway = node.gateway;
    Engine seeking =
        gateway.engine(state, state.dataset(version), Search.SEEK, new Cancellation(), _ -> {});
    Engine scanning =
        gateway.engine(state, state.dataset(version), Search.SCAN, new Cancellation(), _ -> {});
    assertEquals(samples.size(), state.dataset(version).samples().size());
    var motifs = Source.newBuilder();
    for (SampleInput sample : samples) {
      String fasta = unwrapped(read(sample.fasta(), LoadCluster::text));
      assertEquals(sample.tags(), state.dataset(version).sample(sample.name()).getTagsList());
      for (int at = 0; at + 24 < fasta.length(); at += 211) {
        String motif = fasta.substring(at, at + 24);
        if (motif.matches("[ACGT]*") && !motifs.getMatches().getMotifsList().contains(motif)) {
          motifs.getMatchesBuilder().addMotifs(motif);
        }
      }
    }
    Multiset<Locus> hits = rows(reference, motifs);
    assertFalse(hits.isEmpty());
    assertEquals(hits, rows(seeking, motifs));
    for (String track : reference.dataset().trackNames()) {
      var regions = Source.newBuilder();
      regions.getRegionsBuilder().addTracks(track);
      assertEquals(rows(reference, regions), rows(seeking, regions), track);
      motifs.getFilterBuilder().getTrackTestBuilder().setTrack(track);
      assertEquals(
          Multisets.filter(hits, hit -> reference.someFits(hit, track, Fit.getDefaultInstance())),
          rows(scanning, motifs),
          track);
    }
    assertEquals(reference.dataset().trackNames(), state.dataset(version).trackNames());
  }

  private static Multiset<Locus> rows(Engine engine, Source.Builder source) {
    var scan =
        Scan.newBuilder().setSamples(Dataset.toBytes(engine.dataset().allIds())).setLeft(source);
    for (Field field : List.of(Field.SAMPLE, Field.CHROM, Field.CHROM_START, Field.CHROM_END)) {
      scan.addOutputs(Output.newBuilder().setField(field));
    }
    Multiset<Locus> rows = HashMultiset.create();
    try (RowSource found = engine.scan(scan.build())) {
      for (RowBatch batch = found.next(); batch != null; batch = found.next()) {
        for (int i = 0; i < batch.rows(); i++) {
          List<Object> row = new ArrayList<>();
          for (var column : batch.columns()) {
            row.add(column.get(i));
          }
          rows.add(
              new Locus(
                  (String) row.get(0),
                  (String) row.get(1),
                  (Long) row.get(2),
                  (Long) row.get(3),
                  Strand.NONE));
        }
      }
    }
    return rows;
  }

  private static String unwrapped(String fasta) {
    var text = new StringBuilder();
    fasta.lines().forEach(line -> text.append(line.startsWith(">") ? "\n" + line + "\n" : line));
    return text.toString();
  }

  private static String text(InputStream in) {
    try {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T read(InputFile file, IOFunction<InputStream, T> reader) {
    try (InputStream in = file.open()) {
      return reader.apply(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    nodes.forEach(Node::kill);
  }
}
