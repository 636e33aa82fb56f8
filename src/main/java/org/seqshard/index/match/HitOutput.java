package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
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
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Lanes;
import org.seqshard.index.text.Roster;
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
  private final long[] carrying = Roster.noLanes(Block.MAX_LANES);
  private final long[] atEdge = Roster.noLanes(Block.MAX_LANES);
  private final long[] facing = Roster.noLanes(Block.MAX_LANES);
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

  /** Whether other text in a hit's place, that matches with so many mismatches, gives its rows. */
  boolean isAlike(DictionaryHit hit, int mismatches) {
    return !tellsSequences && (!tellsMismatches || mismatches == hit.mismatches);
  }

  /** Adds a hit of the lanes that follow the dictionary there, but for those in some sets. */
  void addAllBut(DictionaryHit hit, BlockVisit visit, IntArrayList lacking) {
    System.arraycopy(visit.selected(), 0, carrying, 0, visit.words);
    for (int i = 0; i < lacking.size(); i++) {
      visit.sets.remove(lacking.get(i), carrying);
    }
    if (visit.keepCore(hit.anchor(), carrying)) {
      addCarriers(hit, visit, carrying);
    }
  }

  /** Adds a hit of the lanes in a set. */
  void addSet(DictionaryHit hit, BlockVisit visit, int set) {
    visit.sets.read(set, carrying);
    if (visit.keepCore(hit.anchor(), carrying)) {
      addCarriers(hit, visit, carrying);
    }
  }

  /** Adds a hit of selected lanes that have it in their core. The bitmap may be changed. */
  void addCarriers(DictionaryHit hit, BlockVisit visit, long[] lanes) {
    if (visit.takeEdges(hit.anchor(), lanes, atEdge)) {
      Carriers.keepReporting(hit, visit, atEdge);
      for (int word = 0; word < visit.words; word++) {
        lanes[word] |= atEdge[word];
      }
    }
    if (counts != null
        && !counts.isByStrand()
        && hit.onPlus == Verdict.YES
        && hit.onMinus == Verdict.YES) {
      visit.count(lanes, counts.of(hit, Strand.PLUS), 1);
    } else {
      addByStrand(hit, visit, lanes);
    }
  }

  private void addByStrand(DictionaryHit hit, BlockVisit visit, long[] lanes) {
    for (int side = 0; side < 2; side++) {
      boolean flipped = side == 1;
      Strand strand = hit.strand(flipped);
      Verdict verdict = hit.verdict(strand);
      if (verdict == Verdict.NO || !visit.facing(lanes, flipped, facing)) {
        continue;
      }
      long[] passing = verdict == Verdict.YES ? facing : visit.among(facing, verdict.passing());
      if (counts != null) {
        visit.count(passing, counts.of(hit, strand), 1);
      } else {
        locate(hit, visit, passing, flipped, false);
      }
      long[] unsure = verdict.unsure();
      if (unsure != null) {
        locate(hit, visit, visit.among(facing, unsure), flipped, true);
      }
    }
  }

  private void locate(
      DictionaryHit hit, BlockVisit visit, long[] lanes, boolean flipped, boolean tests) {
    for (int word = 0; word < visit.words; word += Carriers.WORDS) {
      carriers().locate(hit, visit, lanes, word, flipped);
      if (carriers().size > 0) {
        addLocated(hit, hit.strand(flipped), visit, carriers(), tests);
      }
    }
  }

  /** Adds a match that its bin {@link Carriers#reports}, if it passes the filter. */
  void addRow(DictionaryHit hit, BlockVisit visit, int lane, int position) {
    Strand strand = hit.strand(visit.block.lanes().flipped(lane));
    if (hit.verdict(strand) != Verdict.NO) {
      carriers().locate(hit, visit, lane, position);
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
