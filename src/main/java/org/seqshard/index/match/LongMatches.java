package org.seqshard.index.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Roster;
import org.seqshard.index.text.SpanTable;
import org.seqshard.index.text.TiledBin;

/**
 * Finishes patterns that outrun a window, in one block. Bins that stay in one span for the whole
 * pattern read as the dictionary does and share one comparison. The others are decoded.
 */
final class LongMatches {

  private record Open(DictionaryHit probeHit, int lane, int position) {}

  private final Dictionary dictionary;
  private final BlockVisit visit;
  private final FamilyVerdicts verdicts;
  private final HitOutput output;
  private final List<Open> open = new ArrayList<>();

  LongMatches(Dictionary dictionary, BlockVisit visit, FamilyVerdicts verdicts, HitOutput output) {
    this.dictionary = dictionary;
    this.visit = visit;
    this.verdicts = verdicts;
    this.output = output;
  }

  void finish(List<DictionaryHit> probeHits) {
    SpanTable flanks = visit.block.flanks();
    for (DictionaryHit probeHit : probeHits) {
      long[] inCore = carriers(visit.core, probeHit.offset);
      if (inCore != null) {
        takeSteady(probeHit, inCore);
        leaveOpen(probeHit, visit.core, inCore);
      }
      long[] inFlank = carriers(flanks, probeHit.offset);
      if (inFlank != null) {
        leaveOpen(probeHit, flanks, inFlank);
      }
    }
    finishOpen();
  }

  private long @Nullable [] carriers(SpanTable table, int offset) {
    int event = table.event(offset);
    if (event < 0) {
      return null;
    }
    long[] lanes = Roster.noLanes(visit.block.size());
    table.carriers(event, lanes);
    return visit.keepSelected(lanes) ? lanes : null;
  }

  private void takeSteady(DictionaryHit probeHit, long[] carriers) {
    Matcher matcher = probeHit.matcher;
    int first = probeHit.offset - matcher.pattern().probeOffset();
    int last = first + matcher.pattern().sets().length - Bases.WINDOW;
    long[] steady = carriers.clone();
    if (!visit.core.keepSteady(first, last, steady)) {
      return;
    }
    for (int word = 0; word < steady.length; word++) {
      carriers[word] ^= steady[word];
    }
    DictionaryHit hit = compare(matcher, first, at -> dictionary.window(first + at));
    if (hit != null) {
      output.addCarriers(hit, visit, visit.core.event(first), steady);
    }
  }

  private void leaveOpen(DictionaryHit probeHit, SpanTable table, long[] carriers) {
    var pattern = probeHit.matcher.pattern();
    long place = table.place(table.event(probeHit.offset), probeHit.offset);
    for (int word = 0; word < carriers.length; word++) {
      for (long bits = carriers[word]; bits != 0; bits &= bits - 1) {
        int lane = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int position = table.positions().of(place, lane) - pattern.probeOffset();
        if (Carriers.reports(visit.block.lanes(), lane, position, pattern)) {
          open.add(new Open(probeHit, lane, position));
        }
      }
    }
  }

  private void finishOpen() {
    var lanes = new BitSet();
    open.forEach(match -> lanes.set(match.lane()));
    TiledBin[] bins = new TiledBin[lanes.length()];
    int lane = -1;
    for (TiledBin bin : visit.block.decode(lanes::get)) {
      lane = lanes.nextSetBit(lane + 1);
      bins[lane] = bin;
    }
    for (Open match : open) {
      TiledBin bin = bins[match.lane()];
      DictionaryHit hit =
          compare(
              match.probeHit().matcher,
              match.probeHit().offset,
              at -> bin.window(dictionary, match.position() + at));
      if (hit != null) {
        output.addRow(hit, visit, match.lane(), match.position());
      }
    }
  }

  /** The hit, if the text matches whose windows come by their place in the pattern. */
  private @Nullable DictionaryHit compare(Matcher matcher, int offset, IntToLongFunction windows) {
    long[] text = new long[matcher.windows().length];
    int mismatches = 0;
    for (int window = 0; window < text.length; window++) {
      text[window] = windows.applyAsLong(window * Bases.WINDOW);
      mismatches += matcher.mismatches(window, text[window]);
      if (mismatches > matcher.maxMismatches()) {
        return null;
      }
    }
    var hit = new DictionaryHit(matcher, offset, text, mismatches);
    hit.judge(verdicts);
    return hit;
  }
}
