package org.seqshard.index.regions;

import static org.seqshard.index.store.FileFormat.BYTE;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.StoredFile;

/**
 * A STAGED_TRACK file: one sample's track, cut into the lists of its bins.
 *
 * <pre>
 * lists    by family, its lists of labels last, in the encodings of ByteWriter:
 *            family, 0, ordinal, place, Beyond, size, then the regions by start; or
 *            family, 1, ordinal, size, then entries of Labels (8 each)
 * offsets  of each list and of the end of the last (8 each)
 * count    of lists (4)
 * </pre>
 */
public final class StagedTrack {
  private final StoredFile file;
  private final int lists;
  private final long offsetsAt;

  public StagedTrack(StoredFile file) {
    this.file = file;
    this.lists = file.readInt(file.size() - Integer.BYTES);
    this.offsetsAt = file.size() - Integer.BYTES - (lists + 1L) * Long.BYTES;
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
    return file.readLong(offsetsAt + list * Long.BYTES);
  }

  /** The sorter holds each list's regions, under the file order of its bin. */
  static void write(CopyPlan plan, RecordSorter regions, LabelSorter labels, FileOutput out) {
    var offsets = new LongArrayList();
    var bytes = new ByteWriter();
    RecordSorter.Cursor sorted = regions.sorted();
    List<Bin> lists = plan.finish();
    lists.stream().filter(bin -> plan.size(bin) > 0).forEach(labels::addBin);
    for (Bin bin : lists) {
      writeLabels(labels, bin.key(), offsets, out);
      offsets.add(out.position());
      plan.place(bin).writeTo(bytes.clear().number(bin.key()).number(0).number(bin.ordinal()));
      plan.beyond(bin).writeTo(bytes);
      int size = plan.size(bin);
      out.write(bytes.number(size).segment());
      for (int i = 0; i < size && sorted.next(); i++) {
        out.write(sorted.payload());
      }
    }
    writeLabels(labels, Candidate.KEYS, offsets, out);
    offsets.add(out.position());
    Arrays.stream(offsets.toArray()).forEach(out::writeLong);
    out.writeInt(offsets.size() - 1);
  }

  private static void writeLabels(
      LabelSorter labels, int belowKey, LongArrayList offsets, FileOutput out) {
    for (int ordinal = 0, last = -1; labels.nextKey() < belowKey; ) {
      int key = labels.nextKey();
      ordinal = key == last ? ordinal + 1 : 0;
      last = key;
      long[] entries = labels.nextList();
      offsets.add(out.position());
      out.write(
          new ByteWriter().number(key).number(1).number(ordinal).number(entries.length).segment());
      Arrays.stream(entries).forEach(out::writeLong);
    }
  }

  static ListCursor cursor(TrackSlice slice) {
    var in = new ByteReader(slice.bytes(), 0);
    return new ListCursor() {
      private boolean labels;

      @Override
      public @Nullable ListHead nextList() {
        if (!in.hasMore()) {
          return null;
        }
        int family = in.smallNumber();
        labels = in.number() == 1;
        var key =
            new ListHead.Key(
                family,
                labels,
                slice.track(),
                slice.sample(),
                slice.generation(),
                in.smallNumber());
        return labels
            ? new ListHead(key, ListHead.Place.NOWHERE, FarRegions.NOTHING, in.smallNumber())
            : new ListHead(key, ListHead.Place.read(in), FarRegions.read(in), in.smallNumber());
      }

      @Override
      public StoredRegion nextRegion() {
        return labels
            ? StoredRegion.named(in.raw(Long.BYTES).toArray(BYTE))
            : StoredRegion.read(in);
      }
    };
  }
}
