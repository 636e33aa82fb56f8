package org.seqshard.upkeep;

import com.google.errorprone.annotations.Immutable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * Chooses files to merge. A file is merged with all smaller ones of its kind once they are a set
 * share of its size, so sizes fall off geometrically, and a small load never rewrites a large file.
 */
enum MergePolicy {
  /** While loads keep coming, writing little matters most. */
  LOADING(new Rule(2, 2), new Rule(1, 3)),
  /** Beside queries, rewriting all text for each batch costs them more than a second file does. */
  SERVING(new Rule(8, 2), new Rule(8, 2)),

  /**
   * On an idle node, only reading few files matters. A batch of 200 is merged into 9,000 samples'
   * text.
   */
  QUIET(new Rule(64, 2), new Rule(8, 2));

  @Immutable
  private record Rule(int mostTimesTheRest, int leastFiles) {}

  /** Smaller files cost more to look in than to write again. */
  private static final long FLOOR_BYTES = 128 << 10;

  private final Rule eager;
  private final Rule usual;

  MergePolicy(Rule eager, Rule usual) {
    this.eager = eager;
    this.usual = usual;
  }

  private Rule ruleFor(FileKind kind) {
    // Each of these costs a count a look-up for every candidate.
    return kind == FileKind.TEXT || kind == FileKind.MARKS ? eager : usual;
  }

  /** Of any kinds; none if no merge is due. */
  List<FileRef> choose(List<FileRef> files) {
    List<FileRef> chosen = new ArrayList<>();
    for (List<FileRef> ofKind : byKind(files)) {
      List<FileRef> ascending =
          ofKind.stream().sorted(Comparator.comparingLong(FileRef::getBytes)).toList();
      Rule rule = ruleFor(ofKind.getFirst().getKind());
      int count = 0;
      long smallerBytes = 0;
      for (int i = 0; i < ascending.size(); i++) {
        long bytes = Math.max(FLOOR_BYTES, ascending.get(i).getBytes());
        if (bytes <= rule.mostTimesTheRest * smallerBytes) {
          count = i + 1;
        }
        smallerBytes += bytes;
      }
      chosen.addAll(ascending.subList(0, count < rule.leastFiles ? 0 : count));
    }
    return chosen;
  }

  static Collection<List<FileRef>> byKind(List<FileRef> files) {
    return files.stream()
        .collect(
            Collectors.groupingBy(
                FileRef::getKind, TreeMap<FileKind, List<FileRef>>::new, Collectors.toList()))
        .values();
  }
}
