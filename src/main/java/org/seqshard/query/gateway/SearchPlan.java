package org.seqshard.query.gateway;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.suffix.Lookup;
import org.seqshard.index.suffix.SeedPlan;
import org.seqshard.index.suffix.SeedPlanner;
import org.seqshard.query.shard.LongBytes;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.SeekWork;
import org.seqshard.wire.ShardRequest;

/** The costs of seeking and of scanning for one request's motifs, and the choice between them. */
final class SearchPlan {
  /** A scan's time for one pattern and one base of dictionary. */
  private static final double SCAN_NANOS = 0.5;

  /** A scan that marks confine to a track costs this share of a whole one, to read the marks. */
  private static final double MARKS_SHARE = 0.05;

  /** It also reads this many bases for each in a region, since variants lie scattered. */
  private static final double READ_FOR_COVERED = 3;

  /** What a candidate costs beyond a scan's hit: to be found, sent twice and sorted. */
  private static final double CANDIDATE_NANOS = 250;

  /** The calls of a seek, which a scan does without; a scan makes about as many of its own. */
  private static final double CALLS_NANOS = 1e6;

  /** Bounds a query's candidates to 16 MB. */
  private static final int MAX_CANDIDATES = 2_000_000;

  /** How many times its even share of the candidates a range may give. */
  private static final int UNEVENNESS = 4;

  private final MatchSource source;
  private final Layout layout;
  private final Search search;
  private final List<Pattern> patterns;
  private final List<SeedPlan> seeds = new ArrayList<>();
  private final BitSet scanned = new BitSet();
  private final double scanNanos;
  private double seekNanos;

  /** Rows lie in regions that cover at most the given share of the text. */
  SearchPlan(MatchSource source, double covered, Layout layout, int stride, Search search) {
    this.source = source;
    this.layout = layout;
    this.search = search;
    this.patterns = Pattern.of(source);
    double bases =
        Math.min(1, MARKS_SHARE + READ_FOR_COVERED * covered) * layout.suffixEntries() * stride;
    this.scanNanos = CALLS_NANOS + SCAN_NANOS * bases * patterns.size();
    double seekLimit =
        switch (search) {
          case AUTO -> scanNanos / patterns.size();
          case SEEK -> Double.MAX_VALUE;
          case SCAN -> -1;
        };
    for (Pattern pattern : patterns) {
      Optional<SeedPlan> plan = SeedPlanner.plan(pattern.probe(), stride, layout.suffixEntries());
      plan.ifPresent(seeds::add);
      double nanos = plan.map(SeedPlan::costNanos).orElse(Double.POSITIVE_INFINITY);
      seekNanos += nanos;
      if (nanos > seekLimit) {
        scanned.set(pattern.motif());
      }
    }
  }

  boolean seeks() {
    return scanned.isEmpty();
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

  /**
   * Where a scan becomes cheaper. No estimate knows which motifs are repeats, so the seek itself
   * finds out, and stops here.
   */
  int maxCandidates() {
    return search == Search.SEEK
        ? MAX_CANDIDATES
        : (int) Math.min(MAX_CANDIDATES, scanNanos / CANDIDATE_NANOS);
  }

  /** The look-ups, each sent to the suffix ranges that its keys meet. */
  RangeWork seek() {
    Layout.Index index = layout.suffixes();
    var lookups = new LongArrayList[index.routes().size()];
    for (int i = 0; i < patterns.size(); i++) {
      seeds.get(i).lookups(patterns.get(i).probe(), i, lookup -> route(lookup, index, lookups));
    }
    List<NeededRange> needs = new ArrayList<>();
    for (int range = 0; range < lookups.length; range++) {
      if (lookups[range] != null) {
        needs.add(NeededRange.of(index.routes().get(range), LongBytes.pack(lookups[range])));
      }
    }
    // Replies wait here before they are counted, so each range gets a share of the limit.
    long share =
        Math.ceilDiv((long) UNEVENNESS * maxCandidates(), Math.max(UNEVENNESS, needs.size()));
    var work = SeekWork.newBuilder().setSource(source).setMaxRangeCandidates((int) share);
    return RangeWork.of(ShardRequest.newBuilder().setSeek(work), needs, seekNanos);
  }

  private static void route(long lookup, Layout.Index index, LongArrayList[] lookups) {
    int range = index.lastWith(Lookup.lastKey(lookup));
    for (; range >= 0 && index.reaches(range, Lookup.firstKey(lookup)); range--) {
      if (lookups[range] == null) {
        lookups[range] = new LongArrayList();
      }
      lookups[range].add(lookup);
    }
  }
}
