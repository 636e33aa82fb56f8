package org.seqshard.index.match;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.text.Cover;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.Roster;
import org.seqshard.index.text.TiledBin;

/**
 * Finishes patterns that outrun a window, in one block. Bins that follow the dictionary without an
 * edit for the whole pattern share one comparison. The others are decoded.
 */
final class LongMatches {
  /** A candidate: where the probe of a pattern may start. */
  record Probed(Matcher matcher, int offset) {}

  /** The lanes that are left to compare one by one, as a bitmap. */
  private record Open(Probed probed, long[] lanes) {}

  private final Dictionary dictionary;
  private final BlockVisit visit;
  private final FamilyVerdicts verdicts;
  private final HitOutput output;

  LongMatches(Dictionary dictionary, BlockVisit visit, FamilyVerdicts verdicts, HitOutput output) {
    this.dictionary = dictionary;
    this.visit = visit;
    this.verdicts = verdicts;
    this.output = output;
  }

  void finish(List<Probed> candidates, Cancellation cancellation) {
    List<Open> open = new ArrayList<>();
    long[] anyOpen = Roster.noLanes(visit.block.size());
    for (Probed probed : candidates) {
      long[] lanes = takeSteady(probed);
      open.add(new Open(probed, lanes));
      Arrays.setAll(anyOpen, word -> anyOpen[word] | lanes[word]);
    }
    int lane = -1;
    for (TiledBin bin : visit.block.decode(wanted -> has(anyOpen, wanted))) {
      cancellation.check();
      do {
        lane++;
      } while (!has(anyOpen, lane) || !visit.block.has(lane));
      for (Open candidate : open) {
        if (has(candidate.lanes(), lane)) {
          compareBin(candidate.probed(), bin, lane);
        }
      }
    }
  }

  private static boolean has(long[] lanes, int lane) {
    return (lanes[lane >>> 6] >>> lane & 1) != 0;
  }

  /** Deals with the selected lanes that read as the dictionary does, and returns the others. */
  private long[] takeSteady(Probed probed) {
    Matcher matcher = probed.matcher();
    int first = probed.offset() - matcher.pattern().probeOffset();
    int end = first + matcher.pattern().sets().length;
    long[] others = visit.selected().clone();
    long[] steady = others.clone();
    if (first < 0 || !keepFollowing(first, end - Bases.WINDOW, steady)) {
      return others;
    }
    EditTable edits = visit.edits;
    for (int i = edits.first(first); i < edits.size() && edits.offset(edits.entry(i)) < end; i++) {
      if (edits.reach(edits.entry(i)) > first) {
        visit.sets.remove(edits.carriers(edits.entry(i)), steady);
      }
    }
    Arrays.setAll(others, word -> others[word] ^ steady[word]);
    DictionaryHit hit = compare(matcher, first, at -> dictionary.window(first + at));
    if (hit != null) {
      output.addCarriers(hit, visit, steady);
    }
    return others;
  }

  /** Keeps the lanes whose core has, at no edge, the offsets from one to another, both included. */
  private boolean keepFollowing(int first, int last, long[] lanes) {
    long[] atEdge = new long[lanes.length];
    for (int offset = first; offset <= last; ) {
      if (!visit.keepCore(offset, lanes)) {
        return false;
      }
      var _ = visit.takeEdges(offset, lanes, atEdge);
      Cover core = visit.core();
      offset = core.flagged() ? Math.min(core.end(), visit.edges().end()) : core.end();
    }
    return true;
  }

  private void compareBin(Probed probed, TiledBin bin, int lane) {
    Matcher matcher = probed.matcher();
    var probePositions = new IntArrayList(1);
    bin.positionsOf(probed.offset(), probePositions::add);
    for (int i = 0; i < probePositions.size(); i++) {
      int position = probePositions.get(i) - matcher.pattern().probeOffset();
      if (Carriers.reports(visit.block.lanes(), lane, position, matcher.pattern())) {
        DictionaryHit hit =
            compare(matcher, probed.offset(), at -> bin.window(dictionary, position + at));
        if (hit != null) {
          output.addRow(hit, visit, lane, position);
        }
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
    var hit = new DictionaryHit(matcher, offset, text, mismatches, null);
    hit.judge(verdicts);
    return hit;
  }
}
