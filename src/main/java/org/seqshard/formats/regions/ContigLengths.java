package org.seqshard.formats.regions;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Suggestion;
import org.seqshard.formats.text.Refusal;

/** The contigs that the rows of a region file must lie on. */
public final class ContigLengths {
  /** Longer than any genome, and small enough that sums of positions never overflow. */
  static final long LONGEST = 1_000_000_000_000_000L;

  /** For a file that is read without its genome: any name, any length. */
  public static final ContigLengths ANY = new ContigLengths("", null);

  private final String sample;
  private final @Nullable Map<String, Long> lengths;

  private ContigLengths(String sample, @Nullable Map<String, Long> lengths) {
    this.sample = sample;
    this.lengths = lengths;
  }

  public static ContigLengths of(String sample, Map<String, Long> lengths) {
    return new ContigLengths(sample, lengths);
  }

  String sample() {
    return sample;
  }

  boolean has(String contig) {
    return lengths == null || lengths.containsKey(contig);
  }

  long length(String contig) {
    if (lengths == null) {
      return LONGEST;
    }
    Long length = lengths.get(contig);
    if (length == null) {
      throw new Refusal(
          "contig %s is not in sample %s.%s See the track options aliases and absent=skip."
              .formatted(
                  Refusal.quote(contig), sample, Suggestion.didYouMean(contig, lengths.keySet())));
    }
    return length;
  }
}
