package org.seqshard.index.match;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.Scan;

/** Runs a scan whose left side is matches over some bin ranges, on the calling thread. */
public final class MatchScan {
  private MatchScan() {}

  /**
   * Gives the sink the scan's rows, or with measures its groups, which may come in several parts.
   *
   * @param candidates ascending {@link Candidate}s, or null to scan the dictionaries; false ones,
   *     repeated ones and those of other ranges do no harm
   */
  public static void run(
      List<BinRange> ranges,
      Scan scan,
      List<Pattern> patterns,
      long @Nullable [] candidates,
      Cancellation cancellation,
      Consumer<RowBatch> sink) {
    var verdicts = new Verdicts(scan);
    var output = new HitOutput(scan, verdicts.samples(), sink, cancellation);
    int motifs = scan.getLeft().getMatches().getMotifsCount();
    Shortcut shortcut = Shortcut.of(output, motifs, candidates == null ? 0 : candidates.length);
    var expander = new Expander(patterns, verdicts, output, shortcut, cancellation);
    var scanner =
        candidates == null ? new DictionaryScanner(patterns, expander, cancellation) : null;
    for (BinRange range : ranges) {
      TextIndex text = range.text();
      expander.enter(range, text);
      if (scanner != null) {
        scanner.scan(text, verdicts);
      } else if (candidates != null) {
        expander.expand(
            candidates,
            firstOf(candidates, text.nextFamily(0)),
            firstOf(candidates, text.endKey()));
      }
    }
    output.finish();
  }

  /** The first candidate whose family has at least this key. */
  private static int firstOf(long[] candidates, int key) {
    return (int) Bisect.first(0, candidates.length, i -> Candidate.key(candidates[(int) i]) >= key);
  }
}
