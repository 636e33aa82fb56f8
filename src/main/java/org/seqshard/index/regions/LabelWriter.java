package org.seqshard.index.regions;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.sections.Deflated;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;

/**
 * Gathers the entries of {@link Labels} for a REGIONS file, and writes each once, with its
 * <i>owners </i>: the contents of its track that have it. A section's notes list each owner's
 * sample and generation. A block is all head, deflated. In place of samples, its directory entry
 * has the {@link #prefix} of its first and last entry.
 *
 * <pre>
 * for each entry, ascending
 *   number  the entry less the one before
 *   number  twice the bytes of its owners, plus one if they are a bitmap
 *   bytes   that bitmap; or for each run of owners, twice the gap before it, plus one if its
 *           length less one follows
 * </pre>
 */
public final class LabelWriter implements AutoCloseable {
  static final int SECTION = 1;

  /** A look-up reads a block for each label and file. */
  private static final int BLOCK_BYTES = 1 << 13;

  private static final int TRACK_BYTES = 768;
  private static final int OWNER_BYTES = 32;

  private static final class Track {
    final String name;
    final int number;
    final LongIntHashMap owners = new LongIntHashMap();
    final ByteWriter notes = new ByteWriter();

    Track(String name, int number) {
      this.name = name;
      this.number = number;
    }
  }

  /** One content of a track. */
  public record Owner(int track, int number) {}

  private final Map<String, Track> tracks = new LinkedHashMap<>();
  private final RecordSorter entries;
  private final ByteWriter bytes = new ByteWriter();
  private final ByteWriter block = new ByteWriter();
  private final IntArrayList owners = new IntArrayList();
  private long firstEntry;
  private long lastEntry;

  LabelWriter(Path scratch) {
    this.entries = new RecordSorter(scratch);
  }

  static int prefix(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Owners that come in the order of their samples pack best. */
  public Owner owner(String name, int sample, int generation) {
    Track track = tracks.computeIfAbsent(name, _ -> new Track(name, tracks.size()));
    long content = (long) sample << Integer.SIZE | generation;
    if (track.owners.putIfAbsent(content, track.owners.size())) {
      WorkMemory.take(track.owners.size() == 1 ? TRACK_BYTES : OWNER_BYTES);
      track.notes.number(sample).number(generation);
    }
    return new Owner(track.number, track.owners.get(content));
  }

  public void add(Owner owner, long entry) {
    entries.add(owner.track(), entry, bytes.clear().number(2L * owner.number()).segment());
  }

  /** Takes the numbers of owners of one track, in any order. */
  void add(int track, long entry, IntArrayList numbers) {
    entries.add(track, entry, writeRuns(numbers).segment());
  }

  private ByteWriter writeRuns(IntArrayList numbers) {
    int[] sorted = numbers.buffer;
    Arrays.sort(sorted, 0, numbers.size());
    bytes.clear();
    for (int from = 0, to = 1, end = 0; from < numbers.size(); from = to++) {
      while (to < numbers.size() && sorted[to] <= sorted[to - 1] + 1) {
        to++;
      }
      int more = sorted[to - 1] - sorted[from];
      bytes.number(2L * (sorted[from] - end) + (more > 0 ? 1 : 0));
      if (more > 0) {
        bytes.number(more);
      }
      end = sorted[to - 1] + 1;
    }
    return bytes;
  }

  static void readRuns(MemorySegment runs, IntArrayList numbers) {
    int next = 0;
    for (var in = new ByteReader(runs, 0); in.hasMore(); ) {
      int gap = in.smallNumber();
      next += gap / 2;
      for (int end = next + 1 + (gap % 2 == 0 ? 0 : in.smallNumber()); next < end; next++) {
        numbers.add(next);
      }
    }
  }

  void writeTo(SectionWriter out) {
    RecordSorter.Cursor sorted = entries.sorted();
    boolean more = sorted.next();
    for (Track track : tracks.values()) {
      var section = new SectionWriter.Name(track.name, SECTION);
      out.setNotes(section, track.notes.toArray());
      while (more && sorted.major() == track.number) {
        long entry = sorted.minor();
        owners.elementsCount = 0;
        for (;
            more && sorted.major() == track.number && sorted.minor() == entry;
            more = sorted.next()) {
          readRuns(sorted.payload(), owners);
        }
        if (block.size() > BLOCK_BYTES || key(entry) != key(lastEntry)) {
          endBlock(section, out);
        }
        append(entry);
      }
      endBlock(section, out);
    }
  }

  private static int key(long entry) {
    return Labels.key(Labels.label(entry));
  }

  private void append(long entry) {
    firstEntry = block.size() == 0 ? entry : firstEntry;
    block.number(block.size() == 0 ? entry : entry - lastEntry);
    lastEntry = entry;
    ByteWriter runs = writeRuns(owners);
    if (runs.size() <= owners.get(owners.size() - 1) / Byte.SIZE + 1) {
      block.number(2L * runs.size()).raw(runs.segment());
      return;
    }
    byte[] bitmap = new byte[owners.get(owners.size() - 1) / Byte.SIZE + 1];
    for (var owner : owners) {
      bitmap[owner.value / Byte.SIZE] |= (byte) (1 << (owner.value % Byte.SIZE));
    }
    block.number(2L * bitmap.length + 1).raw(MemorySegment.ofArray(bitmap));
  }

  private void endBlock(SectionWriter.Name section, SectionWriter out) {
    if (block.size() > 0) {
      out.add(section, key(lastEntry), prefix(firstEntry), prefix(lastEntry), Deflated.pack(block));
      block.clear();
    }
  }

  @Override
  public void close() {
    entries.close();
  }
}
