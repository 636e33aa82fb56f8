import java.util.Arrays;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.wire.Command;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.JoinNodes;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.RangeFiles;
import org.seqshard.wire.ReplaceFiles;
import org.seqshard.wire.UserRecord;

/**
 * Times commands on a state of 1,000 nodes, 5,000 ranges and 100,000 samples. After {@code ./mvnw
 * package}:
 *
 * <pre>
 * java -cp target/seqshard.jar experiments/catalog-scale/CatalogScale.java
 * </pre>
 */
class CatalogScale {
  public static void main(String[] args) {
    var admin = Tokens.user("admin", UserRecord.Role.ADMIN, "unused");
    var founder = join(0).getJoinNodes().getJoins(0).getNode();
    CatalogState state = CatalogState.found(1, Loads.SETTINGS, founder, admin);
    for (int node = 1; node < 1_000; node++) {
      state = state.apply(join(node));
    }
    for (int load = 0; load < 5; load++) {
      state = state.apply(Loads.begin(state).build());
      state = state.apply(Loads.commit(state, 5_000, 20_000).build());
    }
    CatalogState full = state.apply(Loads.begin(state).build());
    Command commit = Loads.commit(full, 5_000, 200).build();
    var range = full.ranges().get(2_500);
    var merge = ReplaceFiles.newBuilder().addRemoved(range.getFiles(0).getName());
    merge.setAdded(
        RangeFiles.newBuilder().setRange(range.getId()).addAllHolders(Loads.holders(full, 2_500)));
    time("join", () -> full.apply(join(1_000)));
    time("merge", () -> full.apply(Command.newBuilder().setReplaceFiles(merge).build()));
    time("commit of " + commit.getSerializedSize() + " bytes", () -> full.apply(commit));
    time(
        "image of " + full.toImage().getSerializedSize() + " bytes",
        () -> full.toImage().toByteArray());
  }

  static void time(String what, Supplier<?> work) {
    double[] millis = new double[101];
    for (int i = 0; i < millis.length; i++) {
      long began = System.nanoTime();
      work.get();
      millis[i] = (System.nanoTime() - began) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf("%s: median %.2f ms%n", what, millis[millis.length / 2]);
  }

  static Command join(int node) {
    var record =
        NodeRecord.newBuilder().setName("node" + node + ":7401").setFolder(node).setBoot(1);
    return Command.newBuilder()
        .setJoinNodes(JoinNodes.newBuilder().addJoins(JoinNode.newBuilder().setNode(record)))
        .build();
  }
}
