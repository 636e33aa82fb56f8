package org.seqshard.index.suffix;

import com.carrotsearch.hppc.LongArrayList;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.dna.Probe;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.Section.Text;

/**
 * A deep cohort's bin range keeps the entries that point into it, so that it can find a repeat's
 * candidates itself and none has to travel. Thread-safe.
 */
public final class LocalSuffixes {
  public static final Map<Text, FileKind> KINDS =
      Map.of(Text.PLAIN, FileKind.LOCAL_PLAIN, Text.VARIANT, FileKind.LOCAL_VARIANTS);

  /** 8 MB. So many lie so close that a scan finds them sooner. */
  private static final int MAX_CANDIDATES = 1 << 20;

  /** With one chance candidate in so many entries, reading all edits costs less than it spares. */
  private static final int DENSE_ENTRIES = 4000;

  /** Enough for 130 Mb of dictionary or more. A range's go when it is no longer open. */
  private static final Cache<LocalSuffixes, EditedBases> EDITED =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumWeight(32 << 20)
          .weigher((LocalSuffixes _, EditedBases edited) -> edited.bytes())
          .executor(Runnable::run)
          .build();

  private record Runs(SuffixRange range, SeekTarget target) {}

  private final List<Runs> byText = new ArrayList<>();
  private final List<StoredFile> textFiles;
  private final AtomicLong chanceSoFar = new AtomicLong();

  /** Takes all of a bin range's files. */
  public LocalSuffixes(List<StoredFile> files) {
    textFiles = files.stream().filter(file -> file.ref().getKind() == FileKind.TEXT).toList();
    for (Text text : List.of(Text.PLAIN, Text.VARIANT)) {
      List<StoredFile> runs =
          files.stream().filter(file -> file.ref().getKind() == KINDS.get(text)).toList();
      if (!runs.isEmpty()) {
        int stride = RunLayout.read(runs.getFirst()).stride();
        long entries = runs.stream().mapToLong(SuffixRuns::entries).sum();
        var target = new SeekTarget(stride, Sections.slack(text), entries, false);
        byText.add(new Runs(SuffixRange.open(runs), target));
      }
    }
  }

  /**
   * The ascending candidates, unless the range must be scanned.
   *
   * @param alike whether every replica must give the same, since the order of rows depends on it
   */
  public Optional<long[]> seek(List<Pattern> patterns, boolean alike, Cancellation cancellation) {
    var found = new Found(MAX_CANDIDATES);
    for (Runs runs : byText) {
      var lookups = new LongArrayList();
      double chanceCandidates = 0;
      for (int i = 0; i < patterns.size(); i++) {
        cancellation.check();
        Probe probe = patterns.get(i).probe();
        Optional<SeedPlan> plan = SeedPlanner.plan(probe, runs.target);
        if (plan.isEmpty()) {
          return Optional.empty();
        }
        plan.get().lookups(probe, i, lookups::add);
        chanceCandidates += plan.get().candidates();
      }
      NearMisses doubted =
          dropsNearMisses(runs.target, chanceCandidates, alike)
              ? new NearMisses(edited(runs.target), found)
              : null;
      try {
        runs.range.seek(
            lookups.toArray(), i -> patterns.get(i).probe(), doubted, cancellation, found);
        if (doubted != null) {
          doubted.flush();
        }
      } catch (Found.Overflow tooMany) {
        return Optional.empty();
      }
    }
    return byText.isEmpty() ? Optional.empty() : Optional.of(found.distinct());
  }

  /** Sparse seeks do once they have together found as many by chance as a dense one. */
  private boolean dropsNearMisses(SeekTarget target, double chanceCandidates, boolean alike) {
    if (target.slack() == 0 || chanceCandidates < 1) {
      return false;
    }
    long ofAll = chanceSoFar.addAndGet((long) chanceCandidates);
    return (alike ? (long) chanceCandidates : ofAll) * DENSE_ENTRIES > target.entries();
  }

  /**
   * This holds the cache's lock, so it must not check for cancellation: a check may wait for a turn
   * that another call keeps while it waits for the lock.
   */
  private EditedBases edited(SeekTarget plain) {
    long bases = plain.entries() * plain.stride();
    return EDITED.get(this, _ -> new EditedBases(new TextIndex(textFiles), bases));
  }
}
