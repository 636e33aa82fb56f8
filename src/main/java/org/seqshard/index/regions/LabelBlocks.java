package org.seqshard.index.regions;

import static org.seqshard.index.store.FileFormat.BYTE;

import com.carrotsearch.hppc.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.BlockEntry;
import org.seqshard.index.sections.Deflated;
import org.seqshard.index.sections.Section;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.wire.Scan;

/** Reads one section that a {@link LabelWriter} wrote. For one thread. */
final class LabelBlocks {
  private final BlockCursor blocks;
  private final IntArrayList owners = new IntArrayList();

  // By owner.
  private final IntArrayList samples = new IntArrayList();
  private final IntArrayList generations = new IntArrayList();

  LabelBlocks(Section section) {
    this.blocks = new BlockCursor(section);
    for (var in = new ByteReader(MemorySegment.ofArray(section.notes().toByteArray()), 0);
        in.hasMore(); ) {
      samples.add(in.smallNumber());
      generations.add(in.smallNumber());
    }
  }

  /** Gives a row for each family in which a sample of the scan has had one of its labels. */
  static void find(Scan scan, RegionIndex range, RowCollector rows) {
    List<String> tracks = scan.getLeft().getRegions().getTracksList();
    BitSet wanted = Dataset.toIds(scan.getSamples());
    var row = new Row();
    for (BlockCursor cursor :
        range.cursors(s -> s.number() == LabelWriter.SECTION && tracks.contains(s.track()))) {
      var section = new LabelBlocks(cursor.section);
      for (long label : scan.getLabelsList()) {
        section.find(
            label,
            wanted,
            entry -> {
              row.family = (int) (entry % Candidate.KEYS);
              rows.add(row);
            });
      }
    }
  }

  private void find(long label, BitSet wanted, LongConsumer found) {
    int key = Labels.key(label);
    int prefix = LabelWriter.prefix(Labels.entry(label, 0));
    for (blocks.seek(key); blocks.family() == key; blocks.next()) {
      BlockEntry block = blocks.entry();
      if (block.firstSample() <= prefix && prefix <= block.lastSample()) {
        read(
            block,
            entry -> Labels.label(entry) == label,
            entry -> {
              if (IntStream.range(0, owners.size())
                  .anyMatch(i -> wanted.get(samples.get(owners.get(i))))) {
                found.accept(entry);
              }
            });
      }
    }
  }

  int firstSample() {
    return samples.get(0);
  }

  /** Gives the writer what is retained of the keys from low to high - 1. */
  void copy(int low, int high, Retained retained, LabelWriter out) {
    String track = blocks.section.track();
    int[] numbers = new int[samples.size()];
    int trackNumber = -1;
    for (int owner = 0; owner < numbers.length; owner++) {
      numbers[owner] = -1;
      if (retained.test(track, samples.get(owner), generations.get(owner))) {
        LabelWriter.Owner stays = out.owner(track, samples.get(owner), generations.get(owner));
        numbers[owner] = stays.number();
        trackNumber = stays.track();
      }
    }
    int itsTrack = trackNumber;
    var kept = new IntArrayList();
    for (blocks.seek(low); blocks.family() < high; blocks.next()) {
      read(
          blocks.entry(),
          _ -> true,
          entry -> {
            kept.elementsCount = 0;
            for (int i = 0; i < owners.size(); i++) {
              if (numbers[owners.buffer[i]] >= 0) {
                kept.add(numbers[owners.buffer[i]]);
              }
            }
            if (!kept.isEmpty()) {
              out.add(itsTrack, entry, kept);
            }
          });
    }
  }

  /** Shows each wanted entry while {@link #owners} has its owners. */
  private void read(BlockEntry block, LongPredicate wanted, LongConsumer sink) {
    long entry = 0;
    for (ByteReader in = Deflated.unpack(block); in.hasMore(); ) {
      entry += in.number();
      long code = in.number();
      MemorySegment coded = in.raw(code / 2);
      if (wanted.test(entry)) {
        owners.elementsCount = 0;
        if (code % 2 == 0) {
          LabelWriter.readRuns(coded, owners);
        } else {
          BitSet.valueOf(coded.toArray(BYTE)).stream().forEach(owners::add);
        }
        sink.accept(entry);
      }
    }
  }
}
