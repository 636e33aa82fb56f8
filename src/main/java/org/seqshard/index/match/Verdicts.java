package org.seqshard.index.match;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowFilter;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.text.Marks;
import org.seqshard.index.text.MarksIndex;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Scan;
import org.seqshard.wire.TrackChoice;

/**
 * Judges a scan's filter for all carriers of a dictionary hit at once, from its mismatches, its
 * strand and the marks at its offset. Only a MAYBE has to be tested sample by sample.
 */
final class Verdicts {
  private interface Condition {
    Verdict judge();
  }

  private final Scan scan;
  private final BitSet samples;

  /** The tracks whose marks are read, numbered by their place here. */
  private final List<String> tracks = new ArrayList<>();

  /** Tracks that every row must touch. */
  private final IntArrayList required = new IntArrayList();

  private final boolean marksApply;
  private final Condition filter;
  private boolean dependsOnStrand;

  private final Row hit = new Row();
  private final List<IntFunction<Marks>> marksByKey = new ArrayList<>();
  private Marks[] marks = {};
  private boolean sparesOutliers;
  private int offset;

  Verdicts(Scan scan) {
    this.scan = scan;
    this.samples = Dataset.toIds(scan.getSamples());
    this.marksApply = MarksUse.fitsWindow(scan.getLeft().getMatches());
    MarksUse.requiredTracks(scan).forEach(track -> required.add(track(track)));
    keepHolders(scan.getLeft().getFilter());
    Condition left = compile(scan.getLeft().getFilter());
    this.filter = scan.hasJoin() ? withPartner(left, scan.getJoin()) : left;
  }

  /** The scan's samples, less those that lack a track which the filter insists on, as a bitmap. */
  long[] samples() {
    return samples.toLongArray();
  }

  void enter(BinRange range) {
    marksByKey.clear();
    if (!tracks.isEmpty()) {
      MarksIndex index = range.marks();
      tracks.forEach(track -> marksByKey.add(index.of(track)));
    }
  }

  /** The marks that the other calls need for a family of the range. */
  Marks[] marks(int key) {
    Marks[] ofTracks = new Marks[tracks.size()];
    for (int track = 0; track < ofTracks.length; track++) {
      ofTracks[track] = marksByKey.get(track).apply(key);
    }
    return ofTracks;
  }

  /** No row starts at this offset of a family, or after it. */
  int possibleEnd(Marks[] familyMarks) {
    int end = Integer.MAX_VALUE;
    for (int i = 0; i < required.size(); i++) {
      end = Math.min(end, familyMarks[required.get(i)].touchedEnd());
    }
    return end;
  }

  /** Of the 64 cells in the word that has an offset, those in which a row may start. */
  long possibleCells(Marks[] familyMarks, int offset) {
    long cells = -1;
    for (int i = 0; i < required.size(); i++) {
      cells &= familyMarks[required.get(i)].touchedCells(offset);
    }
    return cells;
  }

  /** Sets the verdicts of a hit. */
  void judge(Marks[] familyMarks, DictionaryHit target) {
    marks = familyMarks;
    sparesOutliers = false;
    offset = target.offset;
    hit.mismatches = target.mismatches;
    hit.end = target.matcher.pattern().motifLength();
    hit.strand = Strand.PLUS;
    target.onPlus = filter.judge();
    hit.strand = Strand.MINUS;
    target.onMinus = dependsOnStrand ? filter.judge() : target.onPlus;
    target.sparesOutliers = sparesOutliers;
  }

  private void keepHolders(Filter condition) {
    if (condition.hasAll()) {
      condition.getAll().getFiltersList().forEach(this::keepHolders);
    } else if (condition.hasTrackTest()) {
      samples.and(holders(condition.getTrackTest().getTrack()));
    }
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
      case SAMPLE_IN -> () -> Verdict.MAYBE;
    };
  }

  private static Condition all(List<Condition> conditions) {
    Condition[] parts = conditions.toArray(Condition[]::new);
    return () -> {
      Verdict verdict = Verdict.YES;
      for (int i = 0; i < parts.length && verdict != Verdict.NO; i++) {
        verdict = verdict.and(parts[i].judge());
      }
      return verdict;
    };
  }

  private static Condition any(List<Condition> conditions) {
    return not(all(conditions.stream().map(Verdicts::not).toList()));
  }

  private static Condition not(Condition condition) {
    return () -> condition.judge().not();
  }

  private Condition comparison(Filter condition, Field field) {
    if (field != Field.MISMATCHES && field != Field.LENGTH && field != Field.STRAND) {
      return () -> Verdict.MAYBE;
    }
    dependsOnStrand |= field == Field.STRAND;
    RowFilter test = RowFilter.compile(condition, _ -> RowFilter.EVERY_ROW);
    return () -> Verdict.of(test.test(hit));
  }

  private Condition trackTest(String name, Fit fit) {
    if (!marksApply) {
      return () -> Verdict.MAYBE;
    }
    int track = track(name);
    BitSet lacking = (BitSet) samples.clone();
    lacking.andNot(holders(name));
    boolean needsTouch = MarksUse.needsTouch(fit);
    boolean insideSuffices =
        lacking.isEmpty()
            && fit.getStrands() == Fit.Strands.ANY
            && fit.getRelation() != Fit.Relation.CONTAINS
            && fit.getDistance() >= 0;
    return () -> {
      if (!marks[track].touched(offset)) {
        return needsTouch ? Verdict.NO : Verdict.MAYBE;
      }
      if (!insideSuffices || marks[track].shallow(offset)) {
        return Verdict.MAYBE;
      }
      sparesOutliers |= marks[track].hasOutliers();
      return Verdict.YES;
    };
  }

  /** A hit that can have no partner needs no test; the join itself tests the others. */
  private Condition withPartner(Condition left, Join join) {
    List<String> names = join.getRight().getRegions().getTracksList();
    Condition partner = any(names.stream().map(name -> trackTest(name, join.getFit())).toList());
    return () -> partner.judge() == Verdict.NO ? Verdict.NO : left.judge();
  }

  private BitSet holders(String track) {
    var holders = new BitSet();
    for (TrackChoice choice : scan.getTracksList()) {
      if (choice.getTrack().equals(track)) {
        holders.or(TrackHolders.all(choice));
      }
    }
    return holders;
  }

  private int track(String name) {
    if (!tracks.contains(name)) {
      tracks.add(name);
    }
    return tracks.indexOf(name);
  }
}
