package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.filter.Conjuncts;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowFilter;
import org.seqshard.index.marks.Marks;
import org.seqshard.index.range.BinRange;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Scan;
import org.seqshard.wire.TrackChoice;

/**
 * Judges a scan's filter for all carriers of a dictionary hit at once, from its mismatches, its
 * strand and the marks at its offset. For one thread.
 */
final class Verdicts {
  private interface Condition {
    Verdict judge();
  }

  private final Scan scan;
  private final long[] samples;
  private final Verdict unknown;

  /** The tracks whose marks are read, numbered by their place here. */
  private final List<String> tracks = new ArrayList<>();

  /** Tracks that every row must touch. */
  private final int[] required;

  private final boolean marksApply;
  private final Condition filter;
  private final List<IntFunction<Marks>> marksByKey = new ArrayList<>();
  private boolean byStrand;

  // The hit being judged.
  private final Row hit = new Row();
  private Marks[] marks = {};
  private @Nullable Pattern pattern;
  private int anchor;
  private int offset;

  Verdicts(Scan scan) {
    this.scan = scan;
    BitSet ids = Dataset.toIds(scan.getSamples());
    Conjuncts.of(scan.getLeft().getFilter())
        .filter(Filter::hasTrackTest)
        .forEach(test -> ids.and(TrackHolders.all(choice(test.getTrackTest().getTrack()))));
    this.samples = ids.toLongArray();
    this.unknown = Verdict.unsureOf(samples);
    this.marksApply = MarksUse.fitsWindow(scan.getLeft().getMatches());
    this.required = MarksUse.requiredTracks(scan).stream().mapToInt(this::track).toArray();
    Condition left = compile(scan.getLeft().getFilter());
    this.filter = scan.hasJoin() ? withPartner(left, scan.getJoin()) : left;
  }

  /** The scan's samples, less those that lack a track which the filter insists on, as a bitmap. */
  long[] samples() {
    return samples;
  }

  /** Whether a hit's verdict may differ between its strands. */
  boolean byStrand() {
    return byStrand;
  }

  /** Has every sample tested by position. */
  Verdict unknown() {
    return unknown;
  }

  void enter(BinRange range) {
    marksByKey.clear();
    tracks.forEach(track -> marksByKey.add(range.marks().of(track)));
  }

  /** Of a family of the range, or null if no row can be in it. Ascending keys cost least. */
  @Nullable FamilyVerdicts family(int key) {
    Marks[] ofTracks = new Marks[tracks.size()];
    int end = Integer.MAX_VALUE;
    for (int track = 0; track < ofTracks.length; track++) {
      ofTracks[track] = marksByKey.get(track).apply(key);
    }
    for (int track : required) {
      end = Math.min(end, ofTracks[track].touchedEnd());
    }
    return end == 0 ? null : new FamilyVerdicts(this, ofTracks, required, end);
  }

  Verdict judge(
      Marks[] ofTracks,
      int itsAnchor,
      int itsOffset,
      Pattern itsPattern,
      int mismatches,
      Strand strand) {
    marks = ofTracks;
    anchor = itsAnchor;
    offset = itsOffset;
    pattern = itsPattern;
    hit.mismatches = mismatches;
    hit.end = itsPattern.motifLength();
    hit.strand = strand;
    return filter.judge();
  }

  private Condition compile(Filter condition) {
    return switch (condition.getConditionCase()) {
      case CONDITION_NOT_SET -> () -> Verdict.YES;
      case ALL -> all(condition.getAll().getFiltersList().stream().map(this::compile).toList());
      case ANY -> any(condition.getAny().getFiltersList().stream().map(this::compile).toList());
      case NOT -> not(compile(condition.getNot()));
      case TRACK_TEST ->
          trackTest(condition.getTrackTest().getTrack(), condition.getTrackTest().getFit());
      case TEXT_IN -> comparison(condition, condition.getTextIn().getField());
      case BETWEEN -> comparison(condition, condition.getBetween().getField());
      case SAMPLE_IN -> sampleIn(Dataset.toIds(condition.getSampleIn()));
    };
  }

  private Condition all(List<Condition> conditions) {
    if (conditions.size() == 1) {
      return conditions.getFirst();
    }
    Condition[] parts = conditions.toArray(Condition[]::new);
    return () -> {
      Verdict verdict = Verdict.YES;
      for (int i = 0; i < parts.length && verdict != Verdict.NO; i++) {
        verdict = verdict.and(parts[i].judge(), samples);
      }
      return verdict;
    };
  }

  private Condition any(List<Condition> conditions) {
    return conditions.size() == 1
        ? conditions.getFirst()
        : not(all(conditions.stream().map(this::not).toList()));
  }

  private Condition not(Condition condition) {
    return () -> condition.judge().not(samples);
  }

  private Condition sampleIn(BitSet ids) {
    ids.and(BitSet.valueOf(samples));
    Verdict verdict = Verdict.of(Arrays.copyOf(ids.toLongArray(), samples.length), null, samples);
    return () -> verdict;
  }

  private Condition comparison(Filter condition, Field field) {
    if (field != Field.MISMATCHES && field != Field.LENGTH && field != Field.STRAND) {
      return () -> unknown;
    }
    byStrand |= field == Field.STRAND;
    RowFilter test = RowFilter.compile(condition, _ -> RowFilter.EVERY_ROW);
    return () -> Verdict.of(test.test(hit));
  }

  private Condition trackTest(String name, Fit fit) {
    var test = new TrackVerdicts(choice(name), fit, samples);
    if (!marksApply) {
      return test::unknown;
    }
    int track = track(name);
    return () -> test.judge(marks[track], anchor, offset, requireNonNull(pattern));
  }

  /** A sample in which a hit can have no partner needs no test; the join tests the others. */
  private Condition withPartner(Condition left, Join join) {
    if (join.getNearestCount() > 0) {
      return left;
    }
    List<String> names = join.getRight().getRegions().getTracksList();
    Condition partner = any(names.stream().map(name -> trackTest(name, join.getFit())).toList());
    return all(List.of(() -> partner.judge().ifPossible(samples), left));
  }

  private TrackChoice choice(String track) {
    for (TrackChoice choice : scan.getTracksList()) {
      if (choice.getTrack().equals(track)) {
        return choice;
      }
    }
    return TrackChoice.getDefaultInstance();
  }

  private int track(String name) {
    if (!tracks.contains(name)) {
      tracks.add(name);
    }
    return tracks.indexOf(name);
  }
}
