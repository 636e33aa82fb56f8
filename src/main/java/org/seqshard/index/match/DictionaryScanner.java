package org.seqshard.index.match;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.marks.Marks;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Edit;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.TextIndex;

/**
 * Finds candidates by reading a range's dictionaries and edits, but for the text that marks rule
 * out. Substitutions cost one mismatch more, and other edits a strip each.
 *
 * <p>An offset must be settled once however many edits lead to it. So the text is read in pages,
 * and a pattern's candidates in a page are passed on together.
 */
final class DictionaryScanner {
  private static final int FLUSH_CANDIDATES = 1 << 16;

  /** As many offsets as a word of marks speaks for. */
  private static final int PAGE = Marks.WORD_BASES;

  /** So many sieves are filled before any is sifted, since the last is seldom full. */
  private static final int SIEVES = 4;

  private static final int SIEVE_BYTES = 128 * StripSieve.STRIPS;

  private final List<Pattern> patterns;
  private final Expander expander;
  private final Cancellation cancellation;
  private final List<Strips> sieves = new ArrayList<>();
  private int sievesInUse;
  private @Nullable Strips last;

  // The current page and the window after it: its text, and a bit for each substituted base.
  private final long[] words = new long[PAGE / WINDOW + 1];
  private final long[] substituted = new long[PAGE / Long.SIZE + 1];

  private final long[] editText = new long[Edit.TEXT_WORDS];
  private final LongArrayList found = new LongArrayList();
  private final WorkMemory.Peak foundMemory = new WorkMemory.Peak();

  DictionaryScanner(List<Pattern> patterns, Expander expander, Cancellation cancellation) {
    this.patterns = patterns;
    this.expander = expander;
    this.cancellation = cancellation;
  }

  void scan(TextIndex text, Verdicts verdicts) {
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      FamilyVerdicts possible = verdicts.family(key);
      if (possible == null) {
        continue;
      }
      FamilyText family = text.family(key);
      Dictionary dictionary = family.dictionary();
      List<Block> blocks = family.blocks();
      int end = Math.min(possible.possibleEnd(), dictionary.length());
      for (int start = 0; start < end; start += PAGE) {
        long cells = possible.possibleCells(start);
        if (cells != 0) {
          addPage(key, dictionary, blocks, start, cells);
        }
      }
    }
    sift();
    flush();
  }

  private void addPage(int key, Dictionary dictionary, List<Block> blocks, int start, long cells) {
    cancellation.check();
    Arrays.fill(substituted, 0);
    for (Block block : blocks) {
      EditTable edits = block.edits();
      for (int i = edits.first(start); i < edits.size(); i++) {
        long entry = edits.entry(i);
        int into = edits.offset(entry) - start;
        if (into >= PAGE + Edit.CONTEXT) {
          break;
        }
        if (!EditTable.isSubstitution(entry)) {
          addEdit(key, dictionary, edits.edit(entry), start, cells);
        } else if (into >= 0) {
          substituted[into >>> 6] |= Long.MIN_VALUE >>> into;
        }
      }
    }
    dictionary.copyWords(start / WINDOW, words);
    // A strip is two cells.
    for (long strips = (cells | cells >>> 1) & Bases.LOW_BITS; strips != 0; strips &= strips - 1) {
      int word = Long.numberOfTrailingZeros(strips);
      int offset = start + word * WINDOW;
      if (offset < dictionary.length()) {
        long place = Candidate.of(key, offset, 0);
        room().addPlain(place, words, word, substituted[word / 2], substituted[word / 2 + 1]);
      }
    }
    if (sievesInUse > SIEVES) {
      sift();
    }
  }

  /** Adds those of an edit's starts that lie in a page. */
  private void addEdit(int key, Dictionary dictionary, Edit edit, int page, long cells) {
    int first = edit.firstStart();
    int from = Math.max(first, page);
    int last = Math.min(edit.endStart(), page + PAGE) - 1;
    if (from <= last && (cells & -1L << (from / WINDOW) & -1L >>> ~(last / WINDOW)) != 0) {
      edit.text(dictionary.window(first), dictionary.window(edit.resume()), editText);
      long starts = -1L >>> (from - first) & -1L << ~(last - first);
      room().addEdited(Candidate.of(key, first, 0), editText, starts);
    }
  }

  private Strips room() {
    if (last == null || last.isFull()) {
      if (sievesInUse == sieves.size()) {
        WorkMemory.take(SIEVE_BYTES);
        sieves.add(new Strips());
      }
      last = sieves.get(sievesInUse++);
      last.clear();
    }
    return last;
  }

  private void sift() {
    for (int pattern = 0; pattern < patterns.size(); pattern++) {
      cancellation.check();
      for (int sieve = 0; sieve < sievesInUse; sieve++) {
        sieves.get(sieve).find(patterns.get(pattern).probe(), pattern, found);
      }
      foundMemory.reach((long) Long.BYTES * found.buffer.length);
      if (found.size() >= FLUSH_CANDIDATES) {
        flush();
      }
    }
    sievesInUse = 0;
    last = null;
  }

  private void flush() {
    Arrays.sort(found.buffer, 0, found.size());
    expander.expand(found.buffer, 0, found.size());
    found.elementsCount = 0;
  }
}
