package org.seqshard.index.match;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.text.Cover;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.LaneBitmap;
import org.seqshard.index.text.LaneText;
import org.seqshard.index.text.Positions;

/**
 * Finishes patterns that outrun a window, in one block. Bins that follow the dictionary without an
 * edit for the whole pattern share one comparison. The others are compared one by one.
 */
final class LongMatches {
  /** A candidate: where the probe of a pattern may start. */
  record Probed(Matcher matcher, int offset) {}

  private final Dictionary dictionary;
  private final BlockVisit visit;
  private final FamilyVerdicts verdicts;
  private final HitOutput output;
  private final LaneBitmap steady = new LaneBitmap();
  private final LaneBitmap others = new LaneBitmap();

  LongMatches(Dictionary dictionary, BlockVisit visit, FamilyVerdicts verdicts, HitOutput output) {
    this.dictionary = dictionary;
    this.visit = visit;
    this.verdicts = verdicts;
    this.output = output;
  }

  /** The scan's samples are a bitmap of ids. */
  void finish(List<Probed> candidates, long[] samples, Cancellation cancellation) {
    var selected = new LaneBitmap();
    selected.fill(visit.block.size());
    visit.block.roster().keep(samples, selected);
    Positions positions = visit.block.positions();
    for (Probed probed : candidates) {
      cancellation.check();
      steady.set(selected);
      addSteady(probed);
      others.set(selected);
      others.andNot(steady);
      int piece = dictionary.pieceStart(probed.offset());
      for (int lane = others.next(0); lane >= 0; lane = others.next(lane + 1)) {
        if (positions.beginsWithin(lane, piece, probed.offset())) {
          cancellation.check();
          compareLane(probed, lane);
        }
      }
    }
  }

  /** Keeps as {@link #steady} the lanes that read as the dictionary does, and adds their hit. */
  private void addSteady(Probed probed) {
    Matcher matcher = probed.matcher();
    int first = probed.offset() - matcher.pattern().probeOffset();
    int end = first + matcher.pattern().sets().length;
    if (first < 0) {
      steady.clear(0);
    }
    for (int offset = first; offset <= end - Bases.WINDOW && !steady.isEmpty(); ) {
      Cover core = visit.core(offset);
      steady.and(core.lanes());
      if (core.flagged()) {
        steady.andNot(visit.edges(offset).lanes());
      }
      offset = core.flagged() ? Math.min(core.end(), visit.edges(offset).end()) : core.end();
    }
    if (steady.isEmpty()) {
      return;
    }
    EditTable edits = visit.edits;
    for (int i = edits.first(first); i < edits.size() && edits.offset(edits.entry(i)) < end; i++) {
      if (edits.reach(edits.entry(i)) > first) {
        visit.sets.remove(edits.carriers(edits.entry(i)), steady);
      }
    }
    DictionaryHit hit = compare(matcher, first, at -> dictionary.window(first + at));
    if (hit != null) {
      output.addReported(hit, visit, steady);
    }
  }

  private void compareLane(Probed probed, int lane) {
    Matcher matcher = probed.matcher();
    var text = new LaneText(visit.block, dictionary, lane);
    text.positionsOf(
        probed.offset(),
        probePosition -> {
          int position = probePosition - matcher.pattern().probeOffset();
          if (Ownership.reports(visit.block.lanes(), lane, position, matcher.pattern())) {
            DictionaryHit hit = compare(matcher, probed.offset(), at -> text.window(position + at));
            if (hit != null) {
              output.addRow(hit, visit, lane, position);
            }
          }
        });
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
