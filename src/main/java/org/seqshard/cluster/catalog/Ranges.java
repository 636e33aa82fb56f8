package org.seqshard.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;

/** How ranges are ordered and how their content is told apart. */
public final class Ranges {
  /** Both halves are unsigned. */
  public static final Comparator<Bound> BOUND_ORDER =
      Comparator.comparing(Bound::getKey, Long::compareUnsigned)
          .thenComparing(Bound::getTie, Long::compareUnsigned);

  static final Comparator<Range> ORDER =
      Comparator.comparing(Range::getKind).thenComparing(Range::getLow, BOUND_ORDER);

  private Ranges() {}

  public static long bytes(Range range) {
    return range.getFilesList().stream().mapToLong(FileRef::getBytes).sum();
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
