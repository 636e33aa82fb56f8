package org.seqshard.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Section;

/** How ranges are ordered and how their content is told apart. */
public final class Ranges {
  /** Both halves are unsigned. */
  public static final Comparator<Bound> BOUND_ORDER =
      Comparator.comparing(Bound::getKey, Long::compareUnsigned)
          .thenComparing(Bound::getTie, Long::compareUnsigned);

  static final Comparator<Range> ORDER =
      Comparator.comparing(Range::getKind)
          .thenComparing(range -> range.getSection().getTrack())
          .thenComparing(range -> range.getSection().getText())
          .thenComparing(Range::getLow, BOUND_ORDER);

  private Ranges() {}

  public static long bytes(Range range) {
    return range.getFilesList().stream().mapToLong(FileRef::getBytes).sum();
  }

  /** The suffix ranges among these, in their order. */
  public static ImmutableListMultimap<Section, Range> bySection(List<Range> ranges) {
    return Multimaps.index(
        Iterables.filter(ranges, range -> range.getKind() == RangeKind.SUFFIX_RANGE),
        Range::getSection);
  }

  /** Stands for a set of files, whatever their order. Never 0. */
  public static long fingerprint(List<FileRef> files) {
    long sum = 0;
    for (FileRef file : files) {
      sum += Hashing.farmHashFingerprint64().hashString(file.getName(), UTF_8).asLong();
    }
    return sum | 1;
  }
}
