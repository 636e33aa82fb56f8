package org.seqshard.ingest.table;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeFiles;

/** One range's row of the table. */
final class Row {
  private static final Set<FileKind> BUILT_ON = Set.of(FileKind.TEXT, FileKind.MARKS);

  final Range range;

  /** Whether the output is all that the range is to have, and no addition. */
  final boolean whole;

  Output output = new Output();

  Row(Range range, boolean whole) {
    this.range = range;
    this.whole = whole;
  }

  /**
   * The range as the next task is to see it. Only a task that rewrites it reads more than its text
   * and marks, so a node that is no replica has little to fetch.
   */
  Range input(Crew crew, Output made) {
    Range now = crew.now(range);
    Stream<FileRef> read =
        now.getFilesList().stream()
            .filter(file -> whole ? made.results.isEmpty() : BUILT_ON.contains(file.getKind()));
    return now.toBuilder().clearFiles().addAllFiles(read.toList()).addAllFiles(made.files).build();
  }

  /**
   * The holders that a commit could name now. Some may be down, and keep their place. Even if the
   * range gains no files they have answered in this build: a dead node seems up for a while.
   */
  private List<Holder> nameable(Crew crew) {
    Range now = crew.now(range);
    var nodes =
        new LinkedHashSet<>(
            whole && output.files.isEmpty() ? crew.replicas(range) : List.<Holder>of());
    nodes.addAll(whole || !output.files.isEmpty() ? output.holders : output.filled.keySet());
    nodes.removeIf(crew::isDrained);
    List<Holder> replicas =
        nodes.stream().filter(node -> now.getReplicasList().contains(node.getNode())).toList();
    return whole && crew.live(replicas).size() < crew.minCopies() ? List.copyOf(nodes) : replicas;
  }

  /** The holders that have the range's present files too, replicas or not. */
  List<Holder> filled(Crew crew) {
    long basis = Ranges.fingerprint(crew.now(range).getFilesList());
    return output.holders.stream()
        .filter(node -> output.filled.getOrDefault(node, 0L) == basis && !crew.isDrained(node))
        .toList();
  }

  boolean hasEnoughCopies(Crew crew) {
    return crew.live(nameable(crew)).size() >= crew.minCopies()
        || crew.live(filled(crew)).size() >= crew.minCopies();
  }

  /** It must have enough copies. */
  void addTo(CommitVersion.Builder commit, Crew crew) {
    Range now = crew.now(range);
    List<Holder> holders = nameable(crew);
    if (whole) {
      commit
          .addNewRangesBuilder()
          .setKind(now.getKind())
          .setSection(now.getSection())
          .setGroup(now.getGroup())
          .setLow(now.getLow())
          .setHigh(now.getHigh())
          .addAllFiles(output.files)
          .addAllHolders(holders);
      return;
    }
    var added = RangeFiles.newBuilder().setRange(now.getId()).addAllFiles(output.files);
    if (crew.live(holders).size() < crew.minCopies()) {
      commit.addAdditions(
          added.addAllHolders(filled(crew)).setBasis(Ranges.fingerprint(now.getFilesList())));
    } else {
      commit.addAdditions(added.addAllHolders(holders));
    }
  }
}
