package org.seqshard.cluster.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.BuildRecord;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.Command;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Settings;
import org.seqshard.wire.UserRecord;
import org.seqshard.wire.VersionRecord;

/**
 * The catalog at one index. Immutable. What a command leaves alone is shared with the next state,
 * so a Range, a list of ranges or a Dataset can key a cache by its identity.
 */
public final class CatalogState {
  /** Each format only adds to the last, but an earlier release would misread it. */
  private static final int FORMAT = Rules.NEWEST.format;

  private static final int CACHED_DATASETS = 3;

  private final CatalogHead head;
  private final ImmutableSortedMap<String, NodeRecord> nodes;
  private final Layout layout;
  private final Samples samples;

  /** All ranges, in order of kind and then of key. */
  record Layout(
      ImmutableList<Range> all,
      List<Range> bins,
      List<Range> suffixes,
      Supplier<Map<Integer, Range>> byId,
      boolean released) {
    static Layout of(List<Range> ordered) {
      var all = ImmutableList.copyOf(ordered);
      int bins = (int) all.stream().filter(r -> r.getKind() == RangeKind.BIN_RANGE).count();
      return new Layout(
          all,
          all.subList(0, bins),
          all.subList(bins, all.size()),
          Suppliers.memoize(() -> Maps.uniqueIndex(all, Range::getId)),
          // A migration swaps all files at once, so one tells for all.
          all.stream()
              .flatMap(r -> r.getFilesList().stream())
              .limit(1)
              .anyMatch(file -> file.getFormat() == 0));
    }
  }

  record Samples(ImmutableList<SampleRecord> records, Cache<Long, Dataset> datasets) {
    static Samples of(List<SampleRecord> records) {
      var cache = Caffeine.newBuilder().maximumSize(CACHED_DATASETS).executor(Runnable::run);
      return new Samples(
          ImmutableList.copyOf(Lists.transform(records, SharedRecords::intern)), cache.build());
    }
  }

  CatalogState(
      CatalogHead head,
      ImmutableSortedMap<String, NodeRecord> nodes,
      Layout layout,
      Samples samples) {
    this.head = head;
    this.nodes = nodes;
    this.layout = layout;
    this.samples = samples;
  }

  /** A new cluster at version 0, whose one node is its one voter. */
  public static CatalogState found(
      long cluster, Settings settings, NodeRecord founder, UserRecord admin) {
    var head =
        CatalogHead.newBuilder()
            .setCluster(cluster)
            .setIndex(1)
            .setEpoch(1)
            .setAloneSinceIndex(1)
            .setSettings(settings)
            .addVoters(founder.getName())
            .setNextRangeId(1)
            .setKeepVersions(Retention.DEFAULT_VERSIONS)
            .setKeepDays(Retention.DEFAULT_DAYS)
            .addVersions(VersionRecord.getDefaultInstance())
            .putUsers(admin.getName(), admin);
    return of(CatalogImage.newBuilder().setFormat(FORMAT).setHead(head).addNodes(founder).build());
  }

  public static CatalogState of(CatalogImage image) {
    var _ = Rules.of(image);
    checkArgument(!image.hasPages(), "the image's pages were not fetched");
    return new CatalogState(
        image.getHead(),
        ImmutableSortedMap.copyOf(Maps.uniqueIndex(image.getNodesList(), NodeRecord::getName)),
        Layout.of(image.getRangesList()),
        Samples.of(image.getSamplesList()));
  }

  public CatalogImage toImage() {
    return CatalogImage.newBuilder()
        .setFormat(FORMAT)
        .setHead(head)
        .addAllNodes(nodes.values())
        .addAllRanges(ranges())
        .addAllSamples(samples())
        .build();
  }

  /** The state at the next index. Throws a SeqshardException if the command is refused. */
  public CatalogState apply(Command command) {
    return apply(command, Rules.NEWEST);
  }

  /** The same for a command that an earlier release may have stored. */
  public CatalogState apply(Command command, Rules rules) {
    var draft = new Draft(rules, head, nodes, layout, samples);
    CatalogState next = draft.apply(command);
    if (draft.follows(Rules.FORMAT_3) && !command.hasJoinNodes()) {
      Membership.requireDrainedStayEmpty(this, next);
    }
    if (draft.follows(Rules.FORMAT_3)
        && command.hasCommitVersion()
        && !command.getCommitVersion().getPurge()) {
      Room.requireForEdit(this, next);
    }
    return next;
  }

  /** Also has the pins, the users and the retained versions. */
  public CatalogHead head() {
    return head;
  }

  public long index() {
    return head.getIndex();
  }

  public long epoch() {
    return head.getEpoch();
  }

  public long version() {
    return head.getVersion();
  }

  public Settings settings() {
    return head.getSettings();
  }

  public List<String> voters() {
    return head.getVotersList();
  }

  /** By name, in order. */
  public Map<String, NodeRecord> nodes() {
    return nodes;
  }

  /**
   * The draining nodes that are replicas of nothing. The operator may stop them at any moment, so
   * no command gives them a range.
   */
  public Set<String> drainedNodes() {
    Set<String> drained = new HashSet<>(Maps.filterValues(nodes, NodeRecord::getDraining).keySet());
    for (int i = 0; i < ranges().size() && !drained.isEmpty(); i++) {
      ranges().get(i).getReplicasList().forEach(drained::remove);
    }
    return drained;
  }

  /** Whether the operator has drained the node or given it up, so that it may never start again. */
  public boolean hasLetGo(String name) {
    NodeRecord node = nodes.get(name);
    if (node != null) {
      return node.getDraining() || Recovery.predatesOne(node, head);
    }
    // Release 0.2.0 kept no former nodes, only a trace of their drains.
    return head.getFormerNodesList().contains(name) || LateChanges.wasDrained(head, name);
  }

  /** The node's present run. Take it before copying files to the node, never after. */
  public Holder holder(String node) {
    NodeRecord record = nodes.get(node);
    if (record == null) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, node + " has left the cluster.");
    }
    return Holder.newBuilder().setNode(node).setBoot(record.getBoot()).build();
  }

  /** Bin ranges and then suffix ranges, each in key order. None before the first load. */
  public List<Range> ranges() {
    return layout.all();
  }

  /** Those of the files' names that no range has, as a set of the caller's own. */
  public Set<String> inNoRange(Collection<String> files) {
    Set<String> unnamed = new HashSet<>(files);
    ranges().forEach(range -> range.getFilesList().forEach(file -> unnamed.remove(file.getName())));
    return unnamed;
  }

  public List<Range> ranges(RangeKind kind) {
    return kind == RangeKind.BIN_RANGE ? layout.bins() : layout.suffixes();
  }

  /** Whether the files are those of release 0.1.0, which nothing but a migration may read. */
  public boolean awaitsMigration() {
    return layout.released();
  }

  public void requireMigrated() {
    if (awaitsMigration()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "The files of an earlier release are being rewritten, which needs a live replica of"
              + " every range. Try again when that is done.");
    }
  }

  public Optional<Range> range(int id) {
    return Optional.ofNullable(layout.byId().get().get(id));
  }

  /** Every record that some retained version shows. A merge may drop what none of them names. */
  public List<SampleRecord> samples() {
    return samples.records();
  }

  /** How many samples have, or may have, lost something that a purge would erase. */
  public int unpurgedSamples() {
    return Ints.max(
        head.getUnpurgedSamples(),
        Losses.uncounted(head, samples()),
        Losses.count(samples(), r -> r.getUntilVersion() > 0));
  }

  /** Rises with every purge. What was staged under a lower one may be of a purged sample. */
  public long purgeStamp() {
    return head.getPurgedVersion() + head.getIdlePurges();
  }

  /** Whether a backup can be restored into it. */
  public boolean wasNeverLoaded() {
    return Builds.wasNeverLoaded(head, layout);
  }

  /** Whether the newest version is the one that a restore made of this backup. */
  public boolean isJustRestoredFrom(long backup, long backupVersion) {
    return head.getRestoredBackup() == Builds.restoreMark(backup, backupVersion, version());
  }

  public int nextSampleId() {
    return head.getNextSampleId();
  }

  /** For new tracks: above the generation of every track in the files. */
  public int nextGeneration() {
    return Math.toIntExact(version() + head.getSkippedGenerations() + 1);
  }

  public Optional<BuildRecord> build() {
    return head.hasBuild() ? Optional.of(head.getBuild()) : Optional.empty();
  }

  public Dataset dataset() {
    return dataset(version());
  }

  /** Throws UNKNOWN_NAME unless the version is retained. */
  public Dataset dataset(long version) {
    if (version != version()) {
      Retention.requireRetained(head, version);
    }
    return samples.datasets().get(version, v -> new Dataset(v, samples.records()));
  }

  /** The version that a number or a pin names. Throws UNKNOWN_NAME if there is no such pin. */
  public long versionNamed(String numberOrPin) {
    Long number = Longs.tryParse(numberOrPin);
    return number == null ? Retention.pinned(head, numberOrPin) : number;
  }

  public Optional<UserRecord> userWithToken(String token) {
    var hash = Tokens.hash(token);
    return head.getUsersMap().values().stream()
        .filter(user -> user.getTokenHash().equals(hash))
        .findAny();
  }
}
