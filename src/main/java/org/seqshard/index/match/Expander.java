package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.Prefetch;
import org.seqshard.index.text.TextIndex;

/**
 * Checks candidates against marks, and opens their families for the {@link Settler}. It works in
 * waves, each step for all candidates of a wave before the next, so that their cache misses
 * overlap.
 */
final class Expander {
  private static final int WAVE_CANDIDATES = 256;

  /** A wave goes on to the end of a family, which would else be opened twice, but not past this. */
  private static final int MAX_WAVE_CANDIDATES = 4096;

  /** A site may have bitmaps of all samples, so sites are settled once they take this much. */
  private static final int SITE_BYTES_AT_ONCE = 128 << 10;

  private static final int MATCHER_BYTES = 80;

  /** A family's candidates, from one index up to another, and what is open of it so far. */
  private record Marked(int key, int from, int to, FamilyVerdicts verdicts) {}

  private record Located(Marked candidates, FamilyText text) {}

  private record Opened(Marked candidates, FamilyText text, Dictionary dictionary) {}

  private final List<Pattern> patterns;
  private final @Nullable Matcher[] matchers;
  private final Verdicts verdicts;
  private final HitOutput output;
  private final Cancellation cancellation;
  private final Prefetch prefetch = new Prefetch();
  private final Settler settler;
  private final @Nullable Shortcut shortcut;

  /** The wave's candidates that the marks allow. */
  private final LongArrayList kept = new LongArrayList();

  private final List<Site> sites = new ArrayList<>();
  private final List<LongMatches.Probed> longCandidates = new ArrayList<>();
  private final WorkMemory.Peak siteMemory = new WorkMemory.Peak();
  private @Nullable TextIndex text;

  Expander(
      List<Pattern> patterns,
      Verdicts verdicts,
      HitOutput output,
      @Nullable Shortcut shortcut,
      Cancellation cancellation) {
    this.shortcut = shortcut;
    this.patterns = patterns;
    this.matchers = new Matcher[patterns.size()];
    this.verdicts = verdicts;
    this.output = output;
    this.cancellation = cancellation;
    this.settler = new Settler(output, prefetch);
  }

  void enter(BinRange range, TextIndex text) {
    this.text = text;
    verdicts.enter(range);
    output.enter(range);
    if (shortcut != null) {
      shortcut.enter(range);
    }
  }

  /** Takes ascending candidates of the range. */
  void expand(long[] candidates, int from, int to) {
    for (int wave = from, end; wave < to; wave = end) {
      cancellation.check();
      end = waveEnd(candidates, wave, to);
      List<Marked> marked = mark(candidates, wave, end);
      List<Located> located = locate(shortcut == null ? marked : uncounted(marked, shortcut));
      prefetch.run();
      List<Opened> opened = open(located);
      prefetch.run();
      for (Opened family : opened) {
        expandFamily(family);
      }
    }
    settler.flush();
  }

  private static int waveEnd(long[] candidates, int from, int to) {
    int end = Math.min(to, from + WAVE_CANDIDATES);
    int limit = Math.min(to, from + MAX_WAVE_CANDIDATES);
    while (end < limit && Candidate.key(candidates[end]) == Candidate.key(candidates[end - 1])) {
      end++;
    }
    return end;
  }

  private List<Marked> mark(long[] candidates, int from, int to) {
    List<Marked> families = new ArrayList<>();
    kept.elementsCount = 0;
    for (int i = from; i < to; ) {
      int first = i;
      int key = Candidate.key(candidates[i]);
      while (i < to && Candidate.key(candidates[i]) == key) {
        i++;
      }
      FamilyVerdicts ofFamily = verdicts.family(key);
      int keptBefore = kept.size();
      if (ofFamily != null) {
        keepPossible(candidates, first, i, ofFamily);
        if (kept.size() > keptBefore) {
          families.add(new Marked(key, keptBefore, kept.size(), ofFamily));
        }
      }
    }
    return families;
  }

  private void keepPossible(long[] candidates, int from, int to, FamilyVerdicts family) {
    for (int i = from; i < to && Candidate.offset(candidates[i]) < family.possibleEnd(); i++) {
      boolean repeated = i > 0 && candidates[i] == candidates[i - 1];
      if (!repeated && family.possible(Candidate.offset(candidates[i]))) {
        kept.add(candidates[i]);
      }
    }
  }

  /** Counts what the shortcut can, and keeps the rest. */
  private List<Marked> uncounted(List<Marked> families, Shortcut counter) {
    counter.fetch(kept);
    List<Marked> rest = new ArrayList<>();
    int end = 0;
    for (Marked family : families) {
      int first = end;
      for (int i = family.from(); i < family.to(); i++) {
        long candidate = kept.buffer[i];
        Matcher matcher = matcher(Candidate.pattern(candidate));
        if (matcher.isLong()
            || !counter.count(i, matcher, Candidate.offset(candidate), family.verdicts())) {
          kept.buffer[end++] = candidate;
        }
      }
      if (end > first) {
        rest.add(new Marked(family.key(), first, end, family.verdicts()));
      }
    }
    return rest;
  }

  private List<Located> locate(List<Marked> families) {
    List<Located> located = new ArrayList<>(families.size());
    for (Marked family : families) {
      FamilyText parts = requireNonNull(text).family(family.key());
      parts.fetchHeaders(prefetch);
      located.add(new Located(family, parts));
    }
    return located;
  }

  private List<Opened> open(List<Located> families) {
    List<Opened> opened = new ArrayList<>(families.size());
    for (Located family : families) {
      Dictionary dictionary = family.text().dictionary();
      for (int i = family.candidates().from(); i < family.candidates().to(); i++) {
        int offset = Candidate.offset(kept.get(i));
        if (offset < dictionary.length()) {
          dictionary.fetchWindow(offset, prefetch);
        }
      }
      opened.add(new Opened(family.candidates(), family.text(), dictionary));
    }
    return opened;
  }

  private void expandFamily(Opened family) {
    Marked candidates = family.candidates();
    List<Block> blocks = family.text().blocks();
    int siteBytes = 0;
    for (int i = candidates.from(); i < candidates.to(); i++) {
      int offset = Candidate.offset(kept.get(i));
      Matcher matcher = matcher(Candidate.pattern(kept.get(i)));
      if (offset >= family.dictionary().length()) {
        break;
      } else if (matcher.isLong()) {
        longCandidates.add(new LongMatches.Probed(matcher, offset));
      } else {
        var site = new Site(matcher, offset, family.dictionary(), candidates.verdicts());
        sites.add(site);
        siteBytes += site.bytes();
        siteMemory.reach(siteBytes);
      }
      if (siteBytes > SITE_BYTES_AT_ONCE) {
        settle(family, blocks);
        siteBytes = 0;
      }
    }
    settle(family, blocks);
  }

  /** Empties the lists of sites and of long candidates. */
  private void settle(Opened family, List<Block> blocks) {
    Marked candidates = family.candidates();
    if (shortcut != null) {
      shortcut.learn(candidates.key(), sites, family.dictionary(), blocks);
    }
    for (Block block : blocks) {
      cancellation.check();
      var visit = new BlockVisit(candidates.key(), block);
      for (Site site : sites) {
        settler.add(site, visit);
      }
      if (!longCandidates.isEmpty()) {
        new LongMatches(family.dictionary(), visit, candidates.verdicts(), output)
            .finish(longCandidates, verdicts.samples(), cancellation);
      }
    }
    sites.clear();
    longCandidates.clear();
  }

  private Matcher matcher(int pattern) {
    Matcher matcher = matchers[pattern];
    if (matcher == null) {
      matcher = Matcher.of(patterns.get(pattern));
      WorkMemory.take((long) MATCHER_BYTES * matcher.windows().length);
      matchers[pattern] = matcher;
    }
    return matcher;
  }
}
