package org.seqshard.cluster.catalog.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.seqshard.wire.AddReplica;
import org.seqshard.wire.AssignGroups;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.Bound;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.EndBuild;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.JoinNodes;
import org.seqshard.wire.NewRange;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.PinVersion;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeFiles;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.RemoveNode;
import org.seqshard.wire.ReplaceFiles;
import org.seqshard.wire.RestoreVersion;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.SetVoters;
import org.seqshard.wire.Settings;
import org.seqshard.wire.SplitRange;
import org.seqshard.wire.TrackRecord;
import org.seqshard.wire.UserRecord;

/**
 * Records what a release makes of drawn commands, for {@link ReleasedRulesTest}. Many are drawn
 * from a state that has since been replaced, as commands that raced are. It finds the catalog by
 * reflection, so that it runs with any release's jars:
 *
 * <pre>
 * java -cp RELEASE/app/seqshard.jar:target/test-classes org.seqshard.cluster.catalog.raft.DrawnLog \
 *     PACKAGE_OF_THE_CATALOG src/test/stored-logs/format-N.gz
 * </pre>
 *
 * The file has {@link #CLUSTERS} histories of delimited messages: the first CatalogImage, and then
 * {@link #COMMANDS} times a Command and the image after it.
 */
final class DrawnLog {
  static final int CLUSTERS = 12;
  static final int COMMANDS = 400;

  private static final List<String> NODES = List.of("a:1", "b:1", "c:1", "d:1");

  private final Random random = new Random(1);
  private final String catalogPackage;
  private CatalogImage seen = CatalogImage.getDefaultInstance();
  private long millis = 1_700_000_000_000L;

  private DrawnLog(String catalogPackage) {
    this.catalogPackage = catalogPackage;
  }

  static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    var log = new DrawnLog(arguments[0]);
    try (var out = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
      for (int cluster = 1; cluster <= CLUSTERS; cluster++) {
        log.writeHistory(cluster, out);
      }
    }
  }

  private void writeHistory(long cluster, OutputStream out)
      throws IOException, ReflectiveOperationException {
    Class<?> type = Class.forName(catalogPackage + ".CatalogState");
    Object state =
        type.getMethod("found", long.class, Settings.class, NodeRecord.class, UserRecord.class)
            .invoke(
                null,
                cluster,
                Settings.newBuilder().setMinCopies(1 + (int) cluster % 2).build(),
                NodeRecord.newBuilder().setName(NODES.getFirst()).build(),
                UserRecord.newBuilder().setName("admin").setRole(UserRecord.Role.ADMIN).build());
    var image = (CatalogImage) type.getMethod("toImage").invoke(state);
    image.writeDelimitedTo(out);
    seen = image;
    for (int id = 1; id <= COMMANDS; id++) {
      millis += Duration.ofHours(random.nextInt(24)).toMillis();
      var drawn = draw();
      // Some clusters stay empty until they are restored.
      while (cluster % 3 == 0 && image.getHead().getVersion() == 0 && drawn.hasCommitVersion()) {
        drawn = draw();
      }
      Command command = drawn.setId(id).setTimeMillis(millis).build();
      try {
        state = type.getMethod("apply", Command.class).invoke(state, command);
      } catch (InvocationTargetException _) {
        // Refused, so the state stays.
      }
      image = (CatalogImage) type.getMethod("toImage").invoke(state);
      command.writeDelimitedTo(out);
      image.writeDelimitedTo(out);
      seen = oneIn(4) ? seen : image;
    }
  }

  private Command.Builder draw() throws ReflectiveOperationException {
    var command = Command.newBuilder();
    Range range =
        seen.getRangesCount() == 0 ? Range.getDefaultInstance() : any(seen.getRangesList());
    long build = seen.getHead().getBuild().getId();
    return switch (random.nextInt(34)) {
      case 0, 1, 2 -> command.setJoinNodes(JoinNodes.newBuilder().addJoins(join()));
      case 3 ->
          admin().setDrainNode(DrainNode.newBuilder().setNode(any(NODES)).setDraining(oneIn(2)));
      case 4 -> command.setRemoveNode(RemoveNode.newBuilder().setNode(any(NODES)));
      case 5 ->
          command.setSetVoters(
              SetVoters.newBuilder()
                  .setParentEpoch(seen.getHead().getEpoch())
                  .addAllVoters(some(NODES)));
      case 6 -> command.setQueueBuild(any(NODES));
      case 7, 8, 9, 10, 11 ->
          command.setBeginBuild(
              BeginBuild.newBuilder().setBuilder(anyHolder()).setTakeOver(oneIn(2) ? build : 0));
      case 12 -> command.setEndBuild(EndBuild.newBuilder().setBuild(build));
      case 13, 14, 15 -> command.setCommitVersion(revision());
      case 16, 17, 18 -> seen.getHead().getVersion() == 0 ? restore(build) : load(build, range);
      case 19, 20 -> admin().setCommitVersion(rewrite(build).setPurge(true));
      case 21 ->
          claimed()
              .setReplaceFiles(
                  ReplaceFiles.newBuilder()
                      .addAllRemoved(
                          some(range.getFilesList()).stream().map(FileRef::getName).toList())
                      .setAdded(files(range)));
      case 22 -> claimed().setSplitRange(split(range).setBuild(oneIn(2) ? build : 0));
      case 23 ->
          claimed()
              .setAddReplica(
                  AddReplica.newBuilder()
                      .setHolder(anyHolder())
                      .putHoldings(range.getId(), fingerprint(range)));
      case 24 ->
          command.setDropReplica(
              DropReplica.newBuilder()
                  .setRange(range.getId())
                  .addNodes(any(NODES))
                  .addAllKeepers(holders())
                  .setLost(oneIn(3)));
      case 25 ->
          command.setAssignGroups(
              AssignGroups.newBuilder()
                  .setBasis(seen.getHead().getIndex())
                  .putRanges(range.getId(), random.nextInt(3))
                  .putNodes(
                      any(NODES),
                      AssignGroups.Groups.newBuilder().addIds(random.nextInt(3)).build()));
      case 26 -> admin().setPutUser(user());
      case 27 -> admin().setRemoveUser(user().getName());
      case 28, 29 ->
          admin()
              .setPinVersion(
                  PinVersion.newBuilder()
                      .setName(word("pin"))
                      .setVersion(any(seen.getHead().getVersionsList()).getVersion()));
      case 30 -> admin().setUnpinVersion(word("pin"));
      case 31 -> {
        var keep = admin().setKeepVersions(random.nextInt(12));
        yield isFirstFormat() ? keep : keep.setKeepDays(random.nextInt(40));
      }
      case 32 -> command.setRaiseFence(seen.getHead().getIndex() + 2);
      default ->
          isFirstFormat() ? command.setCommitVersion(revision()) : ofSecondFormat(build, range);
    };
  }

  private Command.Builder ofSecondFormat(long build, Range range) {
    var command = Command.newBuilder();
    return switch (random.nextInt(5)) {
      case 0 -> command.setQueueSplit(range.getId());
      case 1 -> command.setFiller(ByteString.copyFromUtf8("filler"));
      case 2 -> command.setBlind(true).setPutUser(user());
      case 3 -> command.setCommitVersion(rewrite(build).setMigration(true));
      default ->
          command.setCommitVersion(
              revision().addLater(CommitVersion.Records.newBuilder().addStarted(sample())));
    };
  }

  private boolean isFirstFormat() {
    return seen.getFormat() == 1;
  }

  private Command.Builder admin() {
    var command = Command.newBuilder();
    return oneIn(5)
        ? command
        : command.setSinceIndex(Math.max(0, seen.getHead().getIndex() - random.nextInt(6)));
  }

  private Command.Builder claimed() {
    return Command.newBuilder().setClaim(seen.getHead().getIndex());
  }

  private JoinNode.Builder join() throws ReflectiveOperationException {
    String name = any(NODES);
    var node =
        NodeRecord.newBuilder()
            .setName(name)
            .setFolder(NODES.indexOf(oneIn(20) ? any(NODES) : name))
            .setBoot(random.nextInt(100));
    seen.getNodesList().stream()
        .filter(known -> known.getName().equals(name))
        .forEach(known -> node.setJoinedIndex(known.getJoinedIndex()));
    var join = JoinNode.newBuilder().setNode(node);
    for (Range range : some(seen.getRangesList())) {
      join.putHoldings(range.getId(), fingerprint(range));
    }
    return join;
  }

  /** Adds, retags, amends or removes a sample, with no files. */
  private CommitVersion.Builder revision() {
    var commit = CommitVersion.newBuilder().setParentVersion(seen.getHead().getVersion());
    return oneIn(4) && seen.getSamplesCount() > 0
        ? commit.addEnded(any(seen.getSamplesList()).getId())
        : commit.addStarted(sample());
  }

  private SampleRecord.Builder sample() {
    int id = random.nextInt(4);
    return SampleRecord.newBuilder()
        .setId(id)
        .setName("S" + (oneIn(20) ? 0 : id))
        .addAllTags(some(List.of("x", "y")))
        .putTracks("t", TrackRecord.newBuilder().setGeneration(random.nextInt(2)).build());
  }

  private Command.Builder load(long build, Range range) throws ReflectiveOperationException {
    return Command.newBuilder()
        .setCommitVersion(revision().setBuild(build).addAdditions(files(range)));
  }

  private Command.Builder restore(long build) {
    return Command.newBuilder()
        .setRestoreVersion(
            RestoreVersion.newBuilder()
                .setBuild(build)
                .setVersion(5)
                .setSettings(Settings.newBuilder().setHalo(7))
                .addAllRanges(allRanges())
                .addSamples(sample().setId(0))
                .setNextSampleId(1 + random.nextInt(2))
                .setNextGeneration(8));
  }

  private CommitVersion.Builder rewrite(long build) {
    return CommitVersion.newBuilder()
        .setBuild(build)
        .setParentVersion(seen.getHead().getVersion())
        .addAllNewRanges(allRanges());
  }

  private List<NewRange> allRanges() {
    return List.of(
        newRange(RangeKind.BIN_RANGE, 0, 1 << 20), newRange(RangeKind.SUFFIX_RANGE, 0, 1 << 20));
  }

  private SplitRange.Builder split(Range range) throws ReflectiveOperationException {
    long low = range.getLow().getKey();
    long high = range.getHigh().getKey();
    return SplitRange.newBuilder()
        .setRange(range.getId())
        .setBasis(fingerprint(range))
        .addParts(newRange(range.getKind(), low, (low + high) / 2))
        .addParts(newRange(range.getKind(), (low + high) / 2, high));
  }

  private NewRange newRange(RangeKind kind, long low, long high) {
    return NewRange.newBuilder()
        .setKind(kind)
        .setLow(Bound.newBuilder().setKey(low))
        .setHigh(Bound.newBuilder().setKey(high))
        .setGroup(random.nextInt(3))
        .addFiles(file())
        .addAllHolders(holders())
        .build();
  }

  private RangeFiles.Builder files(Range range) throws ReflectiveOperationException {
    return RangeFiles.newBuilder()
        .setRange(range.getId())
        .addFiles(file())
        .addAllHolders(holders())
        .setBasis(oneIn(2) ? fingerprint(range) : 0);
  }

  private FileRef.Builder file() {
    return FileRef.newBuilder().setName("f" + random.nextInt(1000));
  }

  private long fingerprint(Range range) throws ReflectiveOperationException {
    return (long)
        Class.forName(catalogPackage + ".Ranges")
            .getMethod("fingerprint", List.class)
            .invoke(null, range.getFilesList());
  }

  private Holder anyHolder() {
    return seen.getNodesCount() == 0
        ? Holder.getDefaultInstance()
        : holder(any(seen.getNodesList()));
  }

  private List<Holder> holders() {
    return some(seen.getNodesList()).stream().map(DrawnLog::holder).toList();
  }

  private static Holder holder(NodeRecord node) {
    return Holder.newBuilder().setNode(node.getName()).setBoot(node.getBoot()).build();
  }

  private UserRecord.Builder user() {
    return UserRecord.newBuilder()
        .setName(oneIn(5) ? "admin" : word("user"))
        .setRoleValue(random.nextInt(2));
  }

  private String word(String stem) {
    return stem + random.nextInt(2);
  }

  private <T> T any(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> List<T> some(List<T> values) {
    return values.stream().filter(_ -> !oneIn(4)).toList();
  }

  private boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }
}
