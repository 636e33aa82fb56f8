package org.seqshard.index.match;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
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
  private final int[] events = new int[BATCH];
  private final LongArrayList entries = new LongArrayList();
  private final int[] entryEnds = new int[BATCH];

  // For each look-up in turn: the codes of the sets of lanes that lack its plain hit, and its other
  // hits. The arrays say where each look-up's end.
  private final IntArrayList lacking = new IntArrayList();
  private final List<Edited> edited = new ArrayList<>();
  private final int[] lackingEnds = new int[BATCH];
  private final int[] editedEnds = new int[BATCH];

  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private long hitBytes;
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
    hold(site.bytes());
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
      if (sites[i].plain != null) {
        events[i] = visits[i].core().fetchEvent(sites[i].offset, prefetch);
      }
    }
    prefetch.run();
    for (int i = 0; i < size; i++) {
      listEdits(sites[i], visits[i].edits, firstEdits[i]);
      entryEnds[i] = entries.size();
      if (sites[i].plain != null) {
        visits[i].core().fetchLanes(events[i], prefetch);
      }
    }
    prefetch.run();
    for (int i = 0; i < size; i++) {
      judgeEdits(sites[i], visits[i], i == 0 ? 0 : entryEnds[i - 1], entryEnds[i]);
      lackingEnds[i] = lacking.size();
      editedEnds[i] = edited.size();
    }
    prefetch.run();
    for (int i = 0, next = 0; i < size; i++) {
      if (sites[i].plain != null) {
        visits[i].core().at(sites[i].offset, events[i]);
      }
      for (; next < editedEnds[i]; next++) {
        output.addSet(edited.get(next).hit(), visits[i], edited.get(next).carriers());
      }
      if (sites[i].plain != null) {
        int from = i == 0 ? 0 : lackingEnds[i - 1];
        output.addAllBut(sites[i].plain, visits[i], lacking.buffer, from, lackingEnds[i]);
      }
    }
    entries.elementsCount = 0;
    lacking.elementsCount = 0;
    edited.clear();
    hitBytes = 0;
    size = 0;
  }

  private void hold(int bytes) {
    hitBytes += bytes;
    memory.reach(hitBytes + (long) Long.BYTES * entries.buffer.length);
  }

  /** Adds the entries under a site to the list. */
  private void listEdits(Site site, EditTable edits, int firstEdit) {
    int first = entries.size();
    edits.copyBefore(firstEdit, site.end, entries);
    long[] listed = entries.buffer;
    int end = first;
    long other = 0;
    for (int i = first; i < entries.size(); i++) {
      long entry = listed[i];
      int reaches = (site.offset - edits.reach(entry)) >> 31;
      listed[end] = entry;
      end -= reaches;
      other = Math.max(other, entry & reaches & entry << 61 >> 63);
    }
    entries.elementsCount = end;
    if (other != 0) {
      edits.fetchLetters(other, prefetch);
    }
  }

  private void judgeEdits(Site site, BlockVisit visit, int from, int to) {
    EditTable edits = visit.edits;
    for (int i = from; i < to; i++) {
      long entry = entries.buffer[i];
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
    long window = edit.window(site.offset, site.window, site.dictionary::window);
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
      boolean sharesVerdict = !edited.isEmpty() && edited.getLast().hit().onPlus == hit.onPlus;
      hold(DictionaryHit.BYTES + (sharesVerdict ? 0 : hit.verdictBytes()));
      edited.add(new Edited(hit, carriers(visit, entry)));
    }
  }

  private int carriers(BlockVisit visit, long entry) {
    int code = visit.edits.carriers(entry);
    visit.sets.fetch(code, prefetch);
    return code;
  }
}
