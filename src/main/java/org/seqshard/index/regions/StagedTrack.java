package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bin;
import org.seqshard.spill.Bisect;
import org.seqshard.spill.ByteReader;
import org.seqshard.spill.ByteWriter;
import org.seqshard.spill.RecordSorter;
import org.seqshard.store.FileOutput;
import org.seqshard.store.StoredFile;

/**
 * A STAGED_TRACK file: one sample's track, cut into the lists of its bins.
 *
 * <pre>
 * lists    by family and ordinal, in the encodings of ByteWriter:
 *            family, ordinal, place, Beyond, size, then the regions by start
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
  static void write(CopyPlan plan, RecordSorter regions, FileOutput out) {
    var offsets = new LongArrayList();
    var bytes = new ByteWriter();
    RecordSorter.Cursor sorted = regions.sorted();
    List<Bin> lists = plan.finish();
    for (Bin bin : lists) {
      offsets.add(out.position());
      plan.place(bin).writeTo(bytes.clear().number(bin.key()).number(bin.ordinal()));
      plan.beyond(bin).writeTo(bytes);
      out.write(bytes.number(plan.size(bin)).segment());
      for (int i = 0; i < plan.size(bin) && sorted.next(); i++) {
        out.write(sorted.payload());
      }
    }
    offsets.add(out.position());
    Arrays.stream(offsets.toArray()).forEach(out::writeLong);
    out.writeInt(lists.size());
  }

  static ListCursor cursor(TrackSlice slice) {
    var in = new ByteReader(slice.bytes(), 0);
    return new ListCursor() {
      @Override
      public @Nullable ListHead nextList() {
        if (!in.hasMore()) {
          return null;
        }
        var key =
            new ListHead.Key(
                in.smallNumber(),
                slice.track(),
                slice.sample(),
                slice.generation(),
                in.smallNumber());
        return new ListHead(key, ListHead.Place.read(in), Beyond.read(in), in.smallNumber());
      }

      @Override
      public StoredRegion nextRegion() {
        return StoredRegion.read(in);
      }
    };
  }
}
