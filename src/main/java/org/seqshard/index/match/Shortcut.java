package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Probe;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Excerpt;
import org.seqshard.index.text.ExcerptWriter;
import org.seqshard.index.text.Excerpts;
import org.seqshard.index.text.Prefetch;

/**
 * Counts the candidates of a repeat that have an {@link Excerpt}, and makes some for the others.
 * All motifs of a repeat family lead to the same few stretches of text. For one thread.
 */
final class Shortcut {
  /** An excerpt costs as much as several candidates do, so only one miss in so many makes one. */
  private static final int MISSES_AN_EXCERPT = 6;

  /** With fewer candidates a motif, it is no repeat. */
  private static final int FEWEST_CANDIDATES = 16;

  /** A vaguer motif has many candidates by chance, at places that no other will ask about. */
  private static final int FEWEST_SURE_LETTERS = 16;

  private final ExcerptCounter counter;
  private final Prefetch prefetch = new Prefetch();
  private @Nullable Excerpts excerpts;
  private @Nullable Excerpt[] found = {};
  private long room = Excerpts.room();
  private int misses;

  private Shortcut(SampleCounts counts) {
    this.counter = new ExcerptCounter(counts);
  }

  /** Null unless the scan counts a repeat, and needs no more of a hit than excerpts know. */
  static @Nullable Shortcut of(HitOutput output, int motifs, int candidates) {
    SampleCounts counts = candidates >= FEWEST_CANDIDATES * motifs ? output.plainCounts() : null;
    return counts == null ? null : new Shortcut(counts);
  }

  void enter(BinRange range) {
    excerpts = Excerpts.of(range.textFiles());
  }

  /** Finds the excerpts of a wave's ascending candidates, step by step so that misses overlap. */
  void fetch(LongArrayList candidates) {
    int size = candidates.size();
    found = found.length < size ? new Excerpt[2 * size] : found;
    @Nullable Excerpt[] cells = null;
    for (int i = 0, key = -1; i < size; i++) {
      long candidate = candidates.buffer[i];
      if (Candidate.key(candidate) != key) {
        key = Candidate.key(candidate);
        cells = requireNonNull(excerpts).cells(key);
      }
      found[i] = Excerpts.first(cells, Candidate.offset(candidate));
    }
    for (int i = 0; i < size; i++) {
      found[i] = Excerpts.find(found[i], Candidate.offset(candidates.buffer[i]));
    }
    long read = 0;
    for (int i = 0; i < size; i++) {
      Excerpt excerpt = found[i];
      if (excerpt != null && excerpt.isUsable()) {
        read += excerpt.touch(Candidate.offset(candidates.buffer[i]));
      }
    }
    prefetch.keep(read);
  }

  /** Takes a candidate by its index in the wave. False if it must be settled in its blocks. */
  boolean count(int index, Matcher matcher, int offset, FamilyVerdicts verdicts) {
    Excerpt excerpt = found[index];
    return excerpt != null
        && excerpt.isUsable()
        && counter.count(excerpt, matcher, offset, verdicts);
  }

  private static boolean isRareByChance(Probe probe) {
    return Long.bitCount(probe.plainPlaces()) - 2 * probe.maxMismatches() >= FEWEST_SURE_LETTERS;
  }

  /** Takes a family's sites that were not counted here. */
  void learn(int key, List<Site> sites, Dictionary dictionary, List<Block> blocks) {
    Excerpts made = requireNonNull(excerpts);
    ExcerptWriter writer = null;
    for (int i = 0; i < sites.size() && room > 0; i++) {
      int offset = sites.get(i).offset;
      if (isRareByChance(sites.get(i).matcher.pattern().probe())
          && !made.has(key, offset)
          && misses++ % MISSES_AN_EXCERPT == 0) {
        writer = writer == null ? new ExcerptWriter(dictionary, blocks) : writer;
        room -= made.make(key, offset, writer);
        room = room > 0 ? room : Excerpts.room();
      }
    }
  }
}
