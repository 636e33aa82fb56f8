package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.text.Edit;
import org.seqshard.index.text.Excerpt;

/**
 * Counts a candidate's hits from its {@link Excerpt}, by differences: the samples that follow the
 * dictionary if its window matches, less the carriers of edits that spoil the match, plus those of
 * edits that make one. For one thread.
 */
final class ExcerptCounter {
  private final SampleCounts counts;

  // The candidate's changes: the edit, or 0 for the plain window, and the anchor of its start.
  private int[] edits = {};
  private int[] anchors = {};
  private @Nullable Verdict[] verdicts = {};
  private int lastChanges;
  private final WorkMemory.Peak memory = new WorkMemory.Peak();

  ExcerptCounter(SampleCounts counts) {
    this.counts = counts;
  }

  /** False, with nothing counted, if some hit needs its block after all. */
  boolean count(Excerpt excerpt, Matcher matcher, int offset, FamilyVerdicts family) {
    if (edits.length < excerpt.endEdit()) {
      WorkMemory.take(3L * Integer.BYTES * (2L * excerpt.endEdit() - edits.length));
      edits = new int[2 * excerpt.endEdit()];
      anchors = new int[edits.length];
      verdicts = new Verdict[edits.length];
    }
    boolean matches = matcher.matches(excerpt.window(offset));
    int changes = listChanges(excerpt, matcher, offset, matches);
    if (changes <= 0) {
      return changes == 0;
    }
    Verdict usual = family.judge(offset, offset, matcher.pattern(), 0, Strand.PLUS);
    if (usual.unsure() != null) {
      return false;
    }
    Arrays.fill(verdicts, 0, lastChanges, null);
    lastChanges = changes;
    long verdictBytes = 0;
    for (int i = 0; i < changes; i++) {
      if (anchors[i] != offset) {
        Verdict inserted = family.judge(anchors[i], offset, matcher.pattern(), 0, Strand.PLUS);
        if (inserted.unsure() != null) {
          return false;
        }
        verdictBytes += inserted.bytes();
        memory.reach(verdictBytes);
        verdicts[i] = inserted;
      }
    }
    StepSums sums = counts.of(matcher.pattern().motif()).steps();
    for (int i = 0; i < changes; i++) {
      boolean isInserted = anchors[i] != offset;
      sums.add(
          excerpt.samples(),
          excerpt.samplesStart(edits[i]),
          excerpt.samplesEnd(edits[i]),
          matches && edits[i] > 0 && !isInserted ? -1 : 1,
          isInserted ? requireNonNull(verdicts[i]) : usual);
    }
    return true;
  }

  /** Returns how many there are, or -1 if the excerpt lacks an anchor. */
  private int listChanges(Excerpt excerpt, Matcher matcher, int offset, boolean matches) {
    long plain = excerpt.window(offset);
    int end = offset + matcher.pattern().sets().length;
    edits[0] = 0;
    anchors[0] = offset;
    int changes = matches ? 1 : 0;
    for (int i = excerpt.firstEdit(offset); i < excerpt.endEdit() && excerpt.offset(i) < end; i++) {
      if (excerpt.reach(i) <= offset) {
        continue;
      }
      edits[changes] = i;
      anchors[changes] = offset;
      if (excerpt.isSubstitution(i)) {
        long window = Edit.substitute(plain, excerpt.offset(i) - offset, excerpt.base(i));
        changes += matcher.matches(window) != matches ? 1 : 0;
        continue;
      }
      Edit edit = excerpt.edit(i);
      anchors[changes] = edit.anchor(offset);
      if (!excerpt.has(edit.anchor(offset))) {
        return -1;
      }
      boolean had = matches && offset < edit.resume();
      boolean has =
          offset < edit.endStart() && matcher.matches(edit.window(offset, plain, excerpt::window));
      changes += had != has ? 1 : 0;
    }
    return changes;
  }
}
