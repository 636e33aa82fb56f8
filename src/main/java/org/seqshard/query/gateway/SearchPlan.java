package org.seqshard.query.gateway;

import static org.seqshard.query.shard.CandidateCodec.MAX_CANDIDATES;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.MarksUse;
import org.seqshard.index.suffix.Lookup;
import org.seqshard.index.suffix.Sections;
import org.seqshard.index.suffix.SeedPlan;
import org.seqshard.index.suffix.SeedPlanner;
import org.seqshard.index.suffix.SeekTarget;
import org.seqshard.query.gateway.SuffixSections.Part;
import org.seqshard.query.gateway.SuffixSections.Scope;
import org.seqshard.query.shard.LongBytes;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Scan;
import org.seqshard.wire.SeekWork;
import org.seqshard.wire.ShardRequest;

/**
 * What each way of finding one request's motifs costs, and the choice between them: a seek in the
 * suffix ranges, a seek in every bin range's local suffixes, or a scan.
 */
final class SearchPlan {
  /** A scan's time for one pattern and one base of text. */
  private static final double SCAN_NANOS = 0.5;

  /** Its time for the edits of one base of a deep cohort's text, whatever the patterns. */
  private static final double DEEP_EDITS_NANOS = 2;

  /** A scan that marks confine to a track costs this share of a whole one, to read the marks. */
  private static final double MARKS_SHARE = 0.02;

  /** It also reads this many bases for each in a region, since samples' regions differ. */
  private static final double READ_FOR_COVERED = 3;

  /** What a candidate costs beyond a scan's hit: to be found, sent twice and sorted. */
  private static final double CANDIDATE_NANOS = 250;

  /** The same where it is found in its own bin range. */
  private static final double LOCAL_CANDIDATE_NANOS = 100;

  /** What a near miss costs that is sent to its bin, where a local seek would drop it. */
  private static final double NEAR_MISS_NANOS = 1000;

  /** The calls of a seek, which a scan does without; a scan makes about as many of its own. */
  private static final double CALLS_NANOS = 1e6;

  /** Where local suffixes can take over, a gateway passes on some 100 kB of a repeat's at most. */
  private static final int MAX_REPEAT_CANDIDATES = 1 << 15;

  /** A track this narrow has its sections on the gateway, and local suffixes lack that filter. */
  private static final double NARROW_SHARE = 0.1;

  private static final int MAX_NARROW_CANDIDATES = 1 << 17;

  /** Beyond that, each motif of a batch may have as many as a single copy with its variants. */
  private static final int CANDIDATES_A_MOTIF = 64;

  /** How many times its even share of the candidates a range may give. */
  private static final int UNEVENNESS = 4;

  /** More motifs than this call most bin ranges whatever is found by chance. */
  private static final int FEW_MOTIFS = 16;

  private final MatchSource source;
  private final SuffixSections sections;
  private final Scope scope;
  private final Search search;
  private final List<Pattern> patterns;
  private final Runnable beforePattern;

  /** For each pattern in turn, a plan for each part of the scope. */
  private final List<SeedPlan> seeds = new ArrayList<>();

  private final BitSet scanned = new BitSet();
  private final double scanNanos;
  private final int maxCandidates;
  private double seekNanos;
  private double chanceCandidates;
  private double localReadsNanos = Double.NaN;

  /** The action is run before each pattern is planned, and may wait or throw. */
  SearchPlan(
      Scan scan, Dataset dataset, SuffixSections sections, Search search, Runnable beforePattern) {
    this.beforePattern = beforePattern;
    List<String> tracks = MarksUse.requiredTracks(scan);
    this.source = scan.getLeft().getMatches();
    this.sections = sections;
    this.scope = sections.narrowest(tracks);
    this.search = search;
    this.patterns = Pattern.of(source);
    double share = scopeShare();
    for (String track : tracks) {
      share = Math.min(share, READ_FOR_COVERED * dataset.track(track).mostCovered());
    }
    double bases = Math.min(1, MARKS_SHARE + share) * sections.whole().bases();
    double editsNanos = sections.localRuns() > 0 ? DEEP_EDITS_NANOS : 0;
    this.scanNanos = CALLS_NANOS + bases * (editsNanos + SCAN_NANOS * patterns.size());
    double seekLimit =
        switch (search) {
          case AUTO -> scanNanos / patterns.size();
          case SEEK, LOCAL -> Double.MAX_VALUE;
          case SCAN -> -1;
        };
    List<SeekTarget> targets = new ArrayList<>(2);
    scope.parts().forEach(part -> targets.add(part.target(hasFewMotifs())));
    for (Pattern pattern : patterns) {
      beforePattern.run();
      double nanos = 0;
      for (SeekTarget target : targets) {
        Optional<SeedPlan> plan = SeedPlanner.plan(pattern.probe(), target);
        plan.ifPresent(seeds::add);
        nanos += plan.isEmpty() ? Double.POSITIVE_INFINITY : plan.get().costNanos();
        chanceCandidates += plan.isEmpty() ? 0 : plan.get().candidates();
      }
      seekNanos += nanos;
      if (nanos > seekLimit) {
        scanned.set(pattern.motif());
      }
    }
    this.maxCandidates = limitCandidates();
  }

  private double scopeShare() {
    return (1 + scope.bases()) / (1 + sections.whole().bases());
  }

  private boolean isNarrow() {
    return scopeShare() < NARROW_SHARE;
  }

  private boolean hasFewMotifs() {
    return source.getMotifsCount() <= FEW_MOTIFS;
  }

  boolean seeks() {
    return scanned.isEmpty();
  }

  /** The track whose own sections are sought, or {@code Sections.NO_TRACK}. */
  String track() {
    return scope.track();
  }

  /** The motifs in one list, or in two if some are best sought and others scanned. */
  List<List<String>> byChoice() {
    List<String> sought = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (int motif = 0; motif < source.getMotifsCount(); motif++) {
      (scanned.get(motif) ? others : sought).add(source.getMotifs(motif));
    }
    return Stream.of(sought, others).filter(motifs -> !motifs.isEmpty()).toList();
  }

  /** Infinite if some motif is too short for seeds. */
  double seekNanos() {
    return seekNanos;
  }

  double scanNanos() {
    return scanNanos;
  }

  /** Of a local seek that finds as many as the seek in the suffix ranges may. */
  double localNanos() {
    return localReadsNanos() + LOCAL_CANDIDATE_NANOS * maxCandidates() / scopeShare();
  }

  /** Each run is sought on its own. Infinite if there are none, or no seeds for them. */
  private double localReadsNanos() {
    if (Double.isNaN(localReadsNanos)) {
      localReadsNanos = planLocalReads();
    }
    return localReadsNanos;
  }

  private double planLocalReads() {
    List<Part> parts = sections.whole().parts();
    double runs = (double) sections.localRuns() / Math.max(1, parts.size());
    double nanos = runs == 0 ? Double.POSITIVE_INFINITY : 0;
    for (Part part : runs == 0 ? List.<Part>of() : parts) {
      var target =
          new SeekTarget(part.stride(), part.slack(), (long) (part.entries() / runs), false);
      for (Pattern pattern : patterns) {
        beforePattern.run();
        Optional<SeedPlan> plan = SeedPlanner.plan(pattern.probe(), target);
        nanos += runs * plan.map(SeedPlan::costNanos).orElse(Double.POSITIVE_INFINITY);
      }
    }
    return nanos;
  }

  /** Whether the suffix ranges are worth asking: not if chance alone gives too many candidates. */
  boolean asksSuffixRanges() {
    return seeks()
        && (search == Search.SEEK
            || (search == Search.AUTO
                && chanceCandidates <= maxCandidates()
                && !isBetterLocally()));
  }

  /** Only a bin range knows its edits, and so which of a short motif's near misses to drop. */
  private boolean isBetterLocally() {
    return scope.track().equals(Sections.NO_TRACK)
        && localReadsNanos() < NEAR_MISS_NANOS * chanceCandidates
        && seeksLocally();
  }

  /** Whether motifs with too many candidates go to the local suffixes, and not to a scan. */
  boolean seeksLocally() {
    return seeks()
        && sections.localRuns() > 0
        && (search == Search.LOCAL || (hasFewMotifs() && localNanos() < scanNanos));
  }

  /**
   * Where another way becomes better. No estimate knows which motifs are repeats, so the seek
   * itself finds out, and stops here.
   */
  int maxCandidates() {
    return maxCandidates;
  }

  private int limitCandidates() {
    if (search == Search.SEEK) {
      return MAX_CANDIDATES;
    }
    double most = Math.min(MAX_CANDIDATES, scanNanos / CANDIDATE_NANOS);
    if (sections.localRuns() > 0) {
      int ofRepeat = isNarrow() ? MAX_NARROW_CANDIDATES : MAX_REPEAT_CANDIDATES;
      // With no track to spare it other candidates, a seek gains only the local seeks' reads.
      boolean sameCandidates = scope.track().equals(Sections.NO_TRACK) && hasFewMotifs();
      double even = sameCandidates ? localReadsNanos() / CANDIDATE_NANOS : ofRepeat;
      most =
          Math.min(most, Math.min(ofRepeat, even) + CANDIDATES_A_MOTIF * source.getMotifsCount());
    }
    return (int) most;
  }

  /**
   * The look-ups, each sent to the suffix ranges that its keys meet. The consumer pays for their
   * heap.
   */
  RangeWork seek(LongConsumer take) {
    List<NeededRange> needs = new ArrayList<>();
    int parts = scope.parts().size();
    for (int part = 0; part < parts; part++) {
      Layout.Index index = scope.parts().get(part).index();
      var lookups = new LongArrayList[index.routes().size()];
      for (int i = 0; i < patterns.size(); i++) {
        seeds
            .get(i * parts + part)
            .lookups(patterns.get(i).probe(), i, lookup -> route(lookup, index, lookups, take));
      }
      for (int range = 0; range < lookups.length; range++) {
        if (lookups[range] != null) {
          needs.add(NeededRange.of(index.routes().get(range), LongBytes.pack(lookups[range])));
        }
      }
    }
    // Replies wait here before they are counted, so each range gets a share of the limit.
    long share =
        Math.ceilDiv((long) UNEVENNESS * maxCandidates(), Math.max(UNEVENNESS, needs.size()));
    var work = SeekWork.newBuilder().setSource(source).setMaxRangeCandidates((int) share);
    return RangeWork.of(ShardRequest.newBuilder().setSeek(work), needs, seekNanos);
  }

  private static void route(
      long lookup, Layout.Index index, LongArrayList[] lookups, LongConsumer take) {
    int range = index.lastWith(Lookup.lastKey(lookup));
    for (; range >= 0 && index.reaches(range, Lookup.firstKey(lookup)); range--) {
      if (lookups[range] == null) {
        lookups[range] = new LongArrayList();
      }
      if (lookups[range].size() == lookups[range].buffer.length) {
        // The list grows by a half, and so does its packed copy.
        take.accept((long) Long.BYTES * lookups[range].size());
      }
      lookups[range].add(lookup);
    }
  }
}
