package org.seqshard.index.match;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Edit;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.Prefetch;

/**
 * Settles sites in blocks. The plain window is judged once, for all lanes that follow the
 * dictionary there. Each edit under it is judged as a window of its own, and if that comes out
 * otherwise, its carriers move over to it. So the work follows the edits under a site, not its
 * lanes.
 *
 * <p>A look-up is a chain of reads that each miss the cache, so many look-ups take each step
 * together, and their misses overlap.
 */
final class Settler {
  private static final int BATCH = 64;

  /** The hit in an edit's window, and the code of the set of its carriers. */
  private record Edited(DictionaryHit hit, int carriers) {}

  private final HitOutput output;
  private final Prefetch prefetch;
  private final Site[] sites = new Site[BATCH];
  private final BlockVisit[] visits = new BlockVisit[BATCH];
  private final int[] firstEdits = new int[BATCH];

  // For each look-up in turn: the codes of the sets of lanes that lack its plain hit, and its other
  // hits. The arrays say where each look-up's end.
  private final IntArrayList lacking = new IntArrayList();
  private final List<Edited> edited = new ArrayList<>();
  private final int[] lackingEnds = new int[BATCH];
  private final int[] editedEnds = new int[BATCH];

  private int size;

  Settler(HitOutput output, Prefetch prefetch) {
    this.output = output;
    this.prefetch = prefetch;
  }

  /** A block's sites cost least together, and in order of offset. */
  void add(Site site, BlockVisit visit) {
    visit.edits.fetchFirst(site.offset, prefetch);
    if (site.plain != null) {
      visit.fetchCore(prefetch);
    }
    sites[size] = site;
    visits[size++] = visit;
    if (size == BATCH) {
      flush();
    }
  }

  void flush() {
    prefetch.run();
    for (int i = 0; i < size; i++) {
      firstEdits[i] = visits[i].edits.first(sites[i].offset);
      visits[i].edits.fetchEntries(firstEdits[i], prefetch);
    }
    prefetch.run();
    for (int i = 0; i < size; i++) {
      firstEdits[i] =
          visits[i].edits.fetchLetters(firstEdits[i], sites[i].offset, sites[i].end, prefetch);
      if (sites[i].plain != null) {
        visits[i].fetchCoreAt(sites[i].offset, prefetch);
      }
    }
    prefetch.run();
    for (int i = 0; i < size; i++) {
      judgeEdits(sites[i], visits[i], firstEdits[i]);
      lackingEnds[i] = lacking.size();
      editedEnds[i] = edited.size();
    }
    prefetch.run();
    for (int i = 0, next = 0; i < size; i++) {
      for (; next < editedEnds[i]; next++) {
        output.addSet(edited.get(next).hit(), visits[i], edited.get(next).carriers());
      }
      if (sites[i].plain != null) {
        int from = i == 0 ? 0 : lackingEnds[i - 1];
        output.addAllBut(sites[i].plain, visits[i], lacking.buffer, from, lackingEnds[i]);
      }
    }
    lacking.elementsCount = 0;
    edited.clear();
    size = 0;
  }

  private void judgeEdits(Site site, BlockVisit visit, int firstEdit) {
    EditTable edits = visit.edits;
    for (int i = firstEdit; i < edits.size(); i++) {
      long entry = edits.entry(i);
      if (edits.offset(entry) >= site.end) {
        break;
      }
      if (edits.reach(entry) <= site.offset) {
        continue;
      }
      if (EditTable.isSubstitution(entry)) {
        judgeInPlace(site, visit, entry, edits.substitute(entry, site.offset, site.window));
      } else {
        judgeOther(site, visit, entry, edits.edit(entry));
      }
    }
  }

  private void judgeOther(Site site, BlockVisit visit, long entry, Edit edit) {
    if (edit.shifts() && site.plain != null && site.offset < edit.resume()) {
      lacking.add(carriers(visit, entry));
    }
    if (site.offset >= edit.endStart()) {
      return;
    }
    long window = edit.window(site.offset, site.window, site.dictionary);
    if (edit.shifts()) {
      addEdited(site.hit(window, site.matcher.mismatches(0, window), edit), visit, entry);
    } else {
      judgeInPlace(site, visit, entry, window);
    }
  }

  /** Takes an edit whose window stands where the plain one does, in its carriers' text. */
  private void judgeInPlace(Site site, BlockVisit visit, long entry, long window) {
    int mismatches = site.matcher.mismatches(0, window);
    if (site.plain != null) {
      if (mismatches <= site.matcher.maxMismatches() && output.isAlike(site.plain, mismatches)) {
        return;
      }
      lacking.add(carriers(visit, entry));
    }
    addEdited(site.hit(window, mismatches, null), visit, entry);
  }

  private void addEdited(@Nullable DictionaryHit hit, BlockVisit visit, long entry) {
    if (hit != null) {
      edited.add(new Edited(hit, carriers(visit, entry)));
    }
  }

  private int carriers(BlockVisit visit, long entry) {
    int code = visit.edits.carriers(entry);
    visit.sets.fetch(code, prefetch);
    return code;
  }
}
