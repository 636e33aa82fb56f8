package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.index.filter.RowFilter;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.regions.Partners;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.regions.RegionLookups;
import org.seqshard.index.text.LaneBitmap;
import org.seqshard.index.text.Lanes;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/**
 * Turns the carriers of hits into a scan's rows or counts, working out positions only if need be.
 */
final class HitOutput {
  private static final class HitRow extends Row {
    @Nullable DictionaryHit hit;

    @Override
    public String sequence() {
      return requireNonNull(hit).sequence();
    }
  }

  private final Scan scan;
  private final Cancellation cancellation;
  private final @Nullable SampleCounts counts;
  private final @Nullable HitListing listing;
  private final Consumer<RowBatch> sink;
  private final HitRow row = new HitRow();
  private final boolean tellsSequences;
  private final boolean tellsMismatches;
  private final long[] samples;
  private final Ownership ownership;
  private final LaneBitmap carrying = new LaneBitmap();
  private final LaneBitmap selected = new LaneBitmap();
  private final LaneBitmap facing = new LaneBitmap();
  private final LaneBitmap passing = new LaneBitmap();
  private @Nullable RegionIndex regions;

  // Most counts need none of these, and making them would take longer than a single-copy census.
  private @Nullable Carriers carriers;
  private @Nullable RowCollector rows;
  private @Nullable RegionTests tests;

  private record RegionTests(RowFilter filter, @Nullable Partners partners) {}

  HitOutput(Scan scan, long[] samples, Consumer<RowBatch> sink, Cancellation cancellation) {
    this.cancellation = cancellation;
    this.scan = scan;
    this.sink = sink;
    this.samples = samples;
    this.ownership = new Ownership(samples);
    this.tellsSequences = reads(scan, Field.SEQUENCE);
    this.tellsMismatches = reads(scan, Field.MISMATCHES);
    this.counts = SampleCounts.canServe(scan) ? new SampleCounts(scan, samples, sink) : null;
    this.listing = HitListing.canServe(scan) ? new HitListing(scan, sink) : null;
  }

  private static boolean reads(Scan scan, Field field) {
    for (Output output : scan.getOutputsList()) {
      if (output.getField() == field) {
        return true;
      }
    }
    return reads(scan.getLeft().getFilter(), field);
  }

  private static boolean reads(Filter filter, Field field) {
    return switch (filter.getConditionCase()) {
      case ALL -> filter.getAll().getFiltersList().stream().anyMatch(part -> reads(part, field));
      case ANY -> filter.getAny().getFiltersList().stream().anyMatch(part -> reads(part, field));
      case NOT -> reads(filter.getNot(), field);
      case TEXT_IN -> filter.getTextIn().getField() == field;
      case BETWEEN -> filter.getBetween().getField() == field;
      case TRACK_TEST, SAMPLE_IN, CONDITION_NOT_SET -> false;
    };
  }

  void enter(BinRange range) {
    regions = range.regions();
    tests = null;
  }

  private RegionTests tests() {
    if (tests == null) {
      var lookups = new RegionLookups(requireNonNull(regions), scan, cancellation);
      Partners partners = scan.hasJoin() ? lookups.partners(scan.getJoin()) : null;
      tests = new RegionTests(lookups.filter(scan.getLeft().getFilter()), partners);
    }
    return tests;
  }

  private RowCollector rows() {
    if (rows == null) {
      rows = RowCollector.of(scan, sink);
    }
    return rows;
  }

  private Carriers carriers() {
    if (carriers == null) {
      carriers = new Carriers();
    }
    return carriers;
  }

  /**
   * The counts, if a hit needs nothing for them but its samples and its place in the dictionary.
   */
  @Nullable SampleCounts plainCounts() {
    boolean plain = counts != null && counts.isPlain() && !tellsSequences && !tellsMismatches;
    return plain && !reads(scan, Field.STRAND) ? counts : null;
  }

  /** Whether other text in a hit's place, that matches with so many mismatches, gives its rows. */
  boolean isAlike(DictionaryHit hit, int mismatches) {
    return !tellsSequences && (!tellsMismatches || mismatches == hit.mismatches);
  }

  /** Adds a hit of the lanes that follow the dictionary there, but for those in some sets. */
  void addAllBut(DictionaryHit hit, BlockVisit visit, int[] lacking, int from, int to) {
    LaneBitmap following = visit.core(hit.anchor()).lanes();
    if (following.isEmpty()) {
      return;
    }
    carrying.set(following);
    for (int i = from; i < to; i++) {
      visit.sets.remove(lacking[i], carrying);
    }
    ownership.keepReporting(hit, visit, carrying);
    addReported(hit, visit, carrying);
  }

  /** Adds a hit of the lanes in a set. */
  void addSet(DictionaryHit hit, BlockVisit visit, int set) {
    visit.sets.read(set, carrying);
    carrying.and(visit.core(hit.anchor()).lanes());
    ownership.keepReporting(hit, visit, carrying);
    addReported(hit, visit, carrying);
  }

  /** Adds a hit of those lanes that the scan selects, of some that report it. */
  void addReported(DictionaryHit hit, BlockVisit visit, LaneBitmap lanes) {
    if (counts != null
        && !counts.isByStrand()
        && hit.onPlus == hit.onMinus
        && hit.onPlus.unsure() == null) {
      addPassing(hit, visit, lanes, false);
      return;
    }
    if (!visit.among(lanes, samples, selected)) {
      return;
    }
    for (int side = 0; side < 2; side++) {
      boolean flipped = side == 1;
      Verdict verdict = hit.verdict(hit.strand(flipped));
      if (verdict != Verdict.NO && visit.facing(selected, flipped, facing)) {
        addPassing(hit, visit, facing, flipped);
        long[] unsure = verdict.unsure();
        if (unsure != null && visit.among(facing, unsure, passing)) {
          locate(hit, visit, passing, flipped, true);
        }
      }
    }
  }

  /** For a listing, the lanes must be of selected samples. */
  private void addPassing(DictionaryHit hit, BlockVisit visit, LaneBitmap lanes, boolean flipped) {
    Strand strand = hit.strand(flipped);
    Verdict verdict = hit.verdict(strand);
    if (verdict != Verdict.YES && !visit.among(lanes, verdict.passing(), passing)) {
      return;
    }
    LaneBitmap kept = verdict == Verdict.YES ? lanes : passing;
    if (counts != null) {
      visit.block.roster().samplesOf(kept, counts.of(hit, strand));
    } else {
      locate(hit, visit, kept, flipped, false);
    }
  }

  /** Adds some lanes, after a test of each if asked. */
  private void locate(
      DictionaryHit hit, BlockVisit visit, LaneBitmap lanes, boolean flipped, boolean tests) {
    for (int word = lanes.firstWord(); word < lanes.endWord(); word += Carriers.WORDS) {
      carriers().locate(hit, visit.block, lanes, word, flipped);
      if (carriers().size > 0) {
        addLocated(hit, hit.strand(flipped), visit, carriers(), tests);
      }
    }
  }

  /** Adds a match that its bin {@link Ownership#reports}, if it passes the filter. */
  void addRow(DictionaryHit hit, BlockVisit visit, int lane, int position) {
    Strand strand = hit.strand(visit.block.lanes().flipped(lane));
    if (hit.verdict(strand) != Verdict.NO) {
      carriers().locate(hit, visit.block, lane, position);
      addLocated(hit, strand, visit, carriers(), hit.verdict(strand) != Verdict.YES);
    }
  }

  private void addLocated(
      DictionaryHit hit, Strand strand, BlockVisit visit, Carriers located, boolean tests) {
    cancellation.check();
    Lanes lanes = visit.block.lanes();
    row.hit = hit;
    row.family = visit.key;
    row.motif = hit.matcher.pattern().motif();
    row.mismatches = hit.mismatches;
    row.strand = strand;
    if (tests) {
      filter(hit, lanes, located);
    }
    if (counts != null) {
      Tally tally = counts.of(hit, strand);
      for (int i = 0; i < located.size; i++) {
        tally.add(located.samples[i]);
      }
    } else if (listing != null) {
      listing.add(hit, strand, lanes, located);
    } else {
      for (int i = 0; i < located.size; i++) {
        moveRow(hit, lanes, located, i);
        collectRow();
      }
    }
  }

  private void filter(DictionaryHit hit, Lanes lanes, Carriers located) {
    RowFilter filter = tests().filter();
    int size = located.size;
    located.size = 0;
    for (int i = 0; i < size; i++) {
      moveRow(hit, lanes, located, i);
      if (filter.test(row)) {
        located.keep(i);
      }
    }
  }

  private void moveRow(DictionaryHit hit, Lanes lanes, Carriers located, int index) {
    row.sample = located.samples[index];
    row.ordinal = lanes.ordinal(located.lanes[index]);
    row.chrom = lanes.chrom(located.lanes[index]);
    row.start = located.starts[index];
    row.end = row.start + hit.matcher.pattern().motifLength();
  }

  private void collectRow() {
    Partners partners = scan.hasJoin() ? tests().partners() : null;
    if (partners == null) {
      rows().add(row);
      return;
    }
    partners.find(row);
    while (partners.next()) {
      rows().add(row, partners.row());
    }
  }

  void finish() {
    if (counts != null) {
      counts.flush();
    } else if (listing != null) {
      listing.flush();
    } else if (rows != null) {
      rows.finish();
    }
  }
}
