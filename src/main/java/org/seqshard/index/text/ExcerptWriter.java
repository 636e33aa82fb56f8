package org.seqshard.index.text;

import static org.seqshard.index.text.Excerpt.ADDED_SHIFT;
import static org.seqshard.index.text.Excerpt.CELL;
import static org.seqshard.index.text.Excerpt.END_BITS;
import static org.seqshard.index.text.Excerpt.OFFSET_SHIFT;
import static org.seqshard.index.text.Excerpt.REMOVED_SHIFT;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;

/** Decodes {@link Excerpt}s of one family. For one request, on one thread. */
public final class ExcerptWriter {
  private static final long[] NO_WORDS = {};
  private static final int[] NO_STEPS = {};

  /** With more edits or steps, as in a satellite, an excerpt would take too much of the heap. */
  private static final int MOST_STEPS = 1 << 14;

  private final Dictionary dictionary;
  private final List<Block> blocks;
  private final List<Cover> cores = new ArrayList<>();
  private final LongArrayList stored = new LongArrayList();
  private final LongArrayList order = new LongArrayList();
  private final LaneBitmap carriers = new LaneBitmap();
  private final SampleSteps samples = new SampleSteps();

  public ExcerptWriter(Dictionary dictionary, List<Block> blocks) {
    this.dictionary = dictionary;
    this.blocks = blocks;
    blocks.forEach(block -> cores.add(block.core()));
  }

  int cells() {
    return Math.ceilDiv(dictionary.length(), CELL);
  }

  /** The one that has an offset, in front of its cell's others. */
  Excerpt write(int offset, @Nullable Excerpt next) {
    int cell = offset & -CELL;
    int from = cell;
    int to = Math.min(cell + CELL, dictionary.length());
    boolean atEdge = false;
    samples.steps.elementsCount = 0;
    for (int block = 0; block < blocks.size(); block++) {
      Cover core = cores.get(block).at(offset);
      from = Math.max(from, core.start());
      to = Math.min(to, core.end());
      atEdge |= core.flagged();
      samples.add(blocks.get(block).roster(), core.lanes());
    }
    long[] bases = new long[Excerpt.DICTIONARY_WORDS];
    dictionary.copyWords(cell / Bases.WINDOW, bases);
    var words = LongArrayList.from(bases);
    long[] entries = atEdge ? NO_WORDS : entries(from, to, words);
    return entries.length == 0
        ? new Excerpt(from, to, NO_WORDS, NO_WORDS, NO_STEPS, next)
        : new Excerpt(from, to, words.toArray(), entries, samples.steps.toArray(), next);
  }

  /** Also adds the edits' letters to the words, and their carriers to the samples. */
  private long[] entries(int from, int to, LongArrayList words) {
    int origin = Excerpt.origin(from);
    if (!listEdits(from, to, origin)) {
      return NO_WORDS;
    }
    var entries = new LongArrayList(order.size() + 1);
    entries.add(samples.steps.size());
    for (int i = 0; i < order.size() && samples.steps.size() <= MOST_STEPS; i++) {
      int block = (int) (order.get(i) >>> Short.SIZE);
      long entry = stored.get((char) order.get(i));
      EditTable edits = blocks.get(block).edits();
      addCarriers(blocks.get(block), edits.carriers(entry), cores.get(block).lanes());
      Edit edit = edits.edit(entry);
      long letters = edit.isSubstitution() ? edit.letters() >>> (Long.SIZE - 2) : words.size();
      if (!edit.isSubstitution()) {
        words.add(edit.letters());
      }
      entries.add(
          (long) (edit.offset() - origin) << OFFSET_SHIFT
              | (long) edit.removed() << REMOVED_SHIFT
              | (long) edit.added() << ADDED_SHIFT
              | letters << END_BITS
              | samples.steps.size());
    }
    return samples.steps.size() > MOST_STEPS ? NO_WORDS : entries.toArray();
  }

  /**
   * Lists the stored entries under some starts, and their order by offset, each as its block and
   * its index. False if there are too many.
   */
  private boolean listEdits(int from, int to, int origin) {
    stored.elementsCount = 0;
    order.elementsCount = 0;
    for (int block = 0; block < blocks.size(); block++) {
      EditTable edits = blocks.get(block).edits();
      int first = stored.size();
      edits.copyBefore(edits.first(from), to + Edit.CONTEXT, stored);
      if (stored.size() > MOST_STEPS) {
        return false;
      }
      for (int i = first; i < stored.size(); i++) {
        if (edits.reach(stored.get(i)) > from) {
          long place = (long) edits.offset(stored.get(i)) - origin;
          order.add((place << Integer.SIZE | block) << Short.SIZE | i);
        }
      }
    }
    Arrays.sort(order.buffer, 0, order.size());
    return true;
  }

  private void addCarriers(Block block, int code, LaneBitmap following) {
    if (code >= block.size()) {
      block.sets().read(code, carriers);
      carriers.and(following);
      samples.add(block.roster(), carriers);
    } else if (following.has(code)) {
      samples.add(block.sample(code));
    }
  }
}
