package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;
import org.seqshard.index.store.BitPacking;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.StoredFile;

/**
 * A STAGED_TRACK file: one sample's track, cut into the lists of its bins.
 *
 * <pre>
 * lists    by family, its lists of labels last, in the encodings of ByteWriter:
 *            family, ordinal plus one, place, FarRegions, size, then the regions by start; or
 *            family, 0, size, then entries of Labels, each less the one before
 * offsets  of each list and of the end of the last, bit-packed
 * trailer  the bits of an offset, and the number of lists (4 each)
 * </pre>
 */
public final class StagedTrack {
  private final StoredFile file;
  private final int lists;
  private final BitPacking packing;
  private final long offsetsAt;

  public StagedTrack(StoredFile file) {
    this.file = file;
    this.lists = file.readInt(file.size() - Integer.BYTES);
    this.packing = new BitPacking(0, file.readInt(file.size() - 2 * Integer.BYTES));
    this.offsetsAt = file.size() - 2 * Integer.BYTES - packing.bytes(lists + 1);
  }

  /** The lists of the families from low to high - 1, as bytes that need nothing else to be read. */
  public MemorySegment slice(long low, long high) {
    long from = offsetOfFamily(low);
    return file.read(from, offsetOfFamily(high) - from);
  }

  private long offsetOfFamily(long family) {
    return offset(Bisect.first(0, lists, i -> familyAt(offset(i)) >= family));
  }

  private long familyAt(long offset) {
    return new ByteReader(file.read(offset, Long.BYTES), 0).number();
  }

  private long offset(long list) {
    long bit = list * packing.bits();
    return file.readLong(offsetsAt + bit / Byte.SIZE) >>> (bit % Byte.SIZE)
        & BitPacking.mask(packing.bits());
  }

  /** The sorter holds each list's regions, under the file order of its bin. */
  static void write(CopyPlan plan, RecordSorter regions, LabelSorter labels, FileOutput out) {
    var offsets = new LongArrayList();
    var bytes = new ByteWriter();
    RecordSorter.Cursor sorted = regions.sorted();
    int[] lists = plan.finish();
    IntStream.of(lists)
        .filter(list -> plan.size(list) > 0)
        .mapToObj(plan::bin)
        .forEach(labels::addBin);
    for (int list : lists) {
      Bin bin = plan.bin(list);
      writeLabels(labels, bin.key(), offsets, out);
      offsets.add(out.position());
      plan.place(bin).writeTo(bytes.clear().number(bin.key()).number(bin.ordinal() + 1L));
      plan.beyond(list).writeTo(bytes);
      int size = plan.size(list);
      out.write(bytes.number(size).segment());
      for (int i = 0; i < size && sorted.next(); i++) {
        out.write(sorted.payload());
      }
    }
    writeLabels(labels, Candidate.KEYS, offsets, out);
    offsets.add(out.position());
    var packing = BitPacking.of(offsets);
    packing.write(offsets, out);
    out.writeInt(packing.bits());
    out.writeInt(offsets.size() - 1);
  }

  private static void writeLabels(
      LabelSorter labels, int belowKey, LongArrayList offsets, FileOutput out) {
    while (labels.nextKey() < belowKey) {
      var bytes = new ByteWriter().number(labels.nextKey()).number(0);
      long[] entries = labels.nextList();
      bytes.number(entries.length);
      for (int i = 0; i < entries.length; i++) {
        bytes.number(entries[i] - (i == 0 ? 0 : entries[i - 1]));
      }
      offsets.add(out.position());
      out.write(bytes.segment());
    }
  }

  /** Hands the slice's labels to the writer as it comes to them. */
  static ListCursor cursor(TrackSlice slice, LabelWriter labels) {
    var in = new ByteReader(slice.bytes(), 0);
    LabelWriter.Owner owner = labels.owner(slice.track(), slice.sample(), slice.generation());
    return new ListCursor() {
      @Override
      public ListHead.@Nullable Key nextList() {
        while (in.hasMore()) {
          int family = in.smallNumber();
          int ordinal = in.smallNumber() - 1;
          if (ordinal >= 0) {
            return new ListHead.Key(
                family, slice.track(), slice.sample(), slice.generation(), ordinal);
          }
          long entry = 0;
          for (int left = in.smallNumber(); left > 0; left--) {
            entry += in.number();
            labels.add(owner, entry);
          }
        }
        return null;
      }

      @Override
      public ListHead head(ListHead.Key key) {
        return new ListHead(key, ListHead.Place.read(in), FarRegions.read(in), in.smallNumber());
      }

      @Override
      public StoredRegion nextRegion() {
        return StoredRegion.read(in);
      }
    };
  }
}
