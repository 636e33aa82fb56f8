package org.seqshard.index.match;

import com.carrotsearch.hppc.IntArrayList;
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
  private static final int BATCH = 128;

  private final HitOutput output;
  private final Prefetch prefetch;
  private final Site[] sites = new Site[BATCH];
  private final BlockVisit[] visits = new BlockVisit[BATCH];
  private final int[] firstEdits = new int[BATCH];

  /** The codes of the sets of lanes that lack the current site's plain hit. */
  private final IntArrayList lacking = new IntArrayList();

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
      fetchEdits(i);
    }
    prefetch.run();
    for (int i = 0; i < size; i++) {
      settle(sites[i], visits[i], firstEdits[i]);
    }
    size = 0;
  }

  /** Also skips the edits that end before the site. */
  private void fetchEdits(int lookup) {
    Site site = sites[lookup];
    EditTable edits = visits[lookup].edits;
    for (int i = firstEdits[lookup]; i < edits.size(); i++) {
      long entry = edits.entry(i);
      if (edits.offset(entry) >= site.end) {
        return;
      }
      if (edits.reach(entry) > site.offset) {
        if (site.plain != null || !EditTable.isSubstitution(entry)) {
          edits.fetchRest(entry, prefetch);
        }
      } else if (i == firstEdits[lookup]) {
        firstEdits[lookup]++;
      }
    }
  }

  private void settle(Site site, BlockVisit visit, int firstEdit) {
    EditTable edits = visit.edits;
    lacking.elementsCount = 0;
    for (int i = firstEdit; i < edits.size(); i++) {
      long entry = edits.entry(i);
      if (edits.offset(entry) >= site.end) {
        break;
      }
      if (edits.reach(entry) <= site.offset) {
        continue;
      }
      if (EditTable.isSubstitution(entry)) {
        settleInPlace(site, visit, entry, edits.substitute(entry, site.offset, site.window));
      } else {
        settleOther(site, visit, entry, edits.edit(entry));
      }
    }
    if (site.plain != null) {
      output.addAllBut(site.plain, visit, lacking);
    }
  }

  private void settleOther(Site site, BlockVisit visit, long entry, Edit edit) {
    if (edit.shifts() && site.plain != null && site.offset < edit.resume()) {
      lacking.add(visit.edits.carriers(entry));
    }
    if (site.offset >= edit.endStart()) {
      return;
    }
    long window = edit.window(site.offset, site.window, site.dictionary);
    if (edit.shifts()) {
      addEdited(site.hit(window, site.matcher.mismatches(0, window), edit), visit, entry);
    } else {
      settleInPlace(site, visit, entry, window);
    }
  }

  /** Takes an edit whose window stands where the plain one does, in its carriers' text. */
  private void settleInPlace(Site site, BlockVisit visit, long entry, long window) {
    int mismatches = site.matcher.mismatches(0, window);
    if (site.plain != null) {
      if (mismatches <= site.matcher.maxMismatches() && output.isAlike(site.plain, mismatches)) {
        return;
      }
      lacking.add(visit.edits.carriers(entry));
    }
    addEdited(site.hit(window, mismatches, null), visit, entry);
  }

  private void addEdited(@Nullable DictionaryHit hit, BlockVisit visit, long entry) {
    if (hit != null) {
      output.addSet(hit, visit, visit.edits.carriers(entry));
    }
  }
}
