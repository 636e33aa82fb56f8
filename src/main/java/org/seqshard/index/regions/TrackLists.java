package org.seqshard.index.regions;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.filter.Row;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.BlockEntry;
import org.seqshard.wire.TrackChoice;

/** The lists of one track that a scan reads: its samples', at its version. For one thread. */
final class TrackLists {
  private final List<BlockCursor> cursors;
  private final TrackChoice choice;
  private final BitSet samples;
  private final CancellationChecks checks;
  private final Predicate<RegionBlock> isUseless;
  private final RegionList list = new RegionList();

  private final IntObjectHashMap<BitSet> holdersByGeneration = new IntObjectHashMap<>();
  private int generation = -1;
  private BitSet holders = new BitSet();

  private int family = -1;
  private final List<BlockEntry> entries = new ArrayList<>();

  /** By entry; null until it is opened, and if it is useless. */
  private @Nullable RegionBlock[] blocks = {};

  private final BitSet opened = new BitSet();

  private int sample = -1;
  private int ordinal;
  private boolean found;
  private long visit;

  TrackLists(
      RegionIndex index,
      TrackChoice choice,
      BitSet samples,
      Predicate<RegionBlock> isUseless,
      Cancellation cancellation) {
    this.checks = new CancellationChecks(cancellation);
    this.cursors =
        index.cursors(
            section ->
                section.number() == RegionWriter.SECTION
                    && section.track().equals(choice.getTrack()));
    this.choice = choice;
    this.samples = samples;
    this.isUseless = isUseless;
  }

  String name() {
    return choice.getTrack();
  }

  int family() {
    return family;
  }

  /** The view that {@link #of} moves. */
  RegionList list() {
    return list;
  }

  /** The lowest family from this one on that has a block, or {@link Candidate#KEYS}. */
  int nextFamily(int from) {
    return BlockCursor.nextFamily(cursors, from);
  }

  /** Moves to the family, and says how many of its blocks may hold one of the samples. */
  int enter(int family) {
    if (family != this.family) {
      this.family = family;
      entries.clear();
      for (BlockCursor cursor : cursors) {
        for (cursor.seek(family); cursor.family() == family; cursor.next()) {
          BlockEntry entry = cursor.entry();
          if (entry.mayHoldAny(samples)) {
            entries.add(entry);
          }
        }
      }
      blocks = new RegionBlock[entries.size()];
      opened.clear();
      sample = -1;
    }
    return blocks.length;
  }

  /** One of the family's blocks, unless it is useless or has none of these samples. */
  @Nullable RegionBlock block(int number, int firstSample, int lastSample) {
    BlockEntry entry = entries.get(number);
    if (lastSample < entry.firstSample() || firstSample > entry.lastSample()) {
      return null;
    }
    if (!opened.get(number)) {
      opened.set(number);
      var block = new RegionBlock(entry);
      blocks[number] = isUseless.test(block) ? null : block;
    }
    return blocks[number];
  }

  /** The list of the bin in which the row was found; null if its contig has no such regions. */
  @Nullable RegionList of(Row row) {
    enter(row.family);
    if (row.sample != sample || row.ordinal != ordinal) {
      sample = row.sample;
      ordinal = row.ordinal;
      found = find();
      visit++;
    }
    checks.pass(found ? 1 + list.size() : 1);
    return found ? list : null;
  }

  void forEach(int family, int firstSample, int lastSample, Consumer<RegionList> visitor) {
    for (int number = 0; number < enter(family); number++) {
      RegionBlock block = block(number, firstSample, lastSample);
      for (int i = 0; block != null && i < block.lists; i++) {
        if (shows(block.bins().sample(i), (int) block.bins().generation.get(i))) {
          list.moveTo(block, i);
          visitor.accept(list);
        }
      }
    }
  }

  /** Changes whenever {@link #of} moves to another list. */
  long visit() {
    return visit;
  }

  private boolean find() {
    for (int number = 0; number < blocks.length; number++) {
      RegionBlock block = block(number, sample, sample);
      if (block == null) {
        continue;
      }
      BinTable bins = block.bins();
      for (int i = block.firstListFrom(sample); i < block.lists && bins.sample(i) == sample; i++) {
        if (bins.ordinal.get(i) == ordinal && shows(sample, (int) bins.generation.get(i))) {
          list.moveTo(block, i);
          return true;
        }
      }
    }
    return false;
  }

  boolean shows(int owner, int stored) {
    if (stored != generation) {
      generation = stored;
      holders = holdersOf(stored);
    }
    return holders.get(owner);
  }

  boolean showsAll(int firstSample, int lastSample, int stored) {
    return shows(firstSample, stored) && holders.nextClearBit(firstSample) > lastSample;
  }

  private BitSet holdersOf(int stored) {
    BitSet known = holdersByGeneration.get(stored);
    if (known == null) {
      known = TrackHolders.of(choice, stored);
      known.and(samples);
      holdersByGeneration.put(stored, known);
    }
    return known;
  }
}
