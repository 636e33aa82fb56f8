import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.Bound;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NewRange;
import org.seqshard.wire.RangeFiles;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Settings;
import org.seqshard.wire.TrackRecord;

/** Commands like those of a load, with files that do not exist. */
class Loads {
  static final Settings SETTINGS = Settings.newBuilder().setMinCopies(2).build();
  static int files;

  static Command.Builder begin(CatalogState state) {
    var builder = state.holder(state.voters().getFirst());
    return Command.newBuilder().setBeginBuild(BeginBuild.newBuilder().setBuilder(builder));
  }

  /** Adds four files to every range, on three nodes each. */
  static Command.Builder commit(CatalogState state, int ranges, int samples) {
    var commit = CommitVersion.newBuilder().setParentVersion(state.version());
    commit.setBuild(state.build().orElseThrow().getId());
    for (int i = 0; i < ranges; i++) {
      List<FileRef> added =
          IntStream.range(0, 4)
              .mapToObj(
                  _ ->
                      FileRef.newBuilder()
                          .setName("%032x".formatted(files++))
                          .setBytes(1 << 24)
                          .build())
              .toList();
      if (state.version() == 0) {
        commit.addNewRanges(
            NewRange.newBuilder()
                .setLow(Bound.newBuilder().setKey(i))
                .setHigh(Bound.newBuilder().setKey(i + 1))
                .addAllFiles(added)
                .addAllHolders(holders(state, i)));
      } else {
        commit.addAdditions(
            RangeFiles.newBuilder()
                .setRange(i + 1)
                .addAllFiles(added)
                .addAllHolders(holders(state, i)));
      }
    }
    var digest = ByteString.copyFrom(new byte[32]);
    var track = TrackRecord.newBuilder().setRegions(2_000).setDigest(digest).build();
    for (int id = state.nextSampleId(); id < state.nextSampleId() + samples; id++) {
      var sample = SampleRecord.newBuilder().setId(id).setName("S" + id).setDigest(digest);
      commit.addStarted(
          sample.addTags("lung").putTracks("promoter", track).putTracks("gene", track));
    }
    return Command.newBuilder().setCommitVersion(commit);
  }

  static List<Holder> holders(CatalogState state, int range) {
    List<String> nodes = List.copyOf(state.nodes().keySet());
    return IntStream.range(0, 3)
        .mapToObj(i -> state.holder(nodes.get((range + i) % nodes.size())))
        .toList();
  }
}
