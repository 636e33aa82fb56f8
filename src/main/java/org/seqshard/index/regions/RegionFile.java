package org.seqshard.index.regions;

import static org.seqshard.store.FileFormat.INT;
import static org.seqshard.store.FileFormat.LONG;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.seqshard.index.dna.Candidate;
import org.seqshard.spill.Bisect;
import org.seqshard.spill.ByteReader;
import org.seqshard.store.StoredFile;

/** The directory of blocks in a file that {@link RegionWriter} wrote. Thread-safe. */
final class RegionFile {
  static final int ENTRY_BYTES = 28;

  private final StoredFile file;
  private final long directoryAt;
  private final int blocks;
  private final List<String> tracks;

  RegionFile(StoredFile file) {
    this.file = file;
    this.directoryAt = file.readLong(file.size() - 2L * Long.BYTES);
    long tracksAt = file.readLong(file.size() - Long.BYTES);
    this.blocks = Math.toIntExact((tracksAt - directoryAt) / ENTRY_BYTES);
    var names = new ByteReader(file.read(tracksAt, file.size() - tracksAt), 0);
    this.tracks = Stream.generate(names::text).limit(names.number()).toList();
  }

  /** The lowest key from this one on that has a block, or {@link Candidate#KEYS}. */
  int nextFamily(long from) {
    int block = search(from);
    checkAround(block, block);
    return block == blocks ? Candidate.KEYS : cell(block, 0);
  }

  /** In file order. */
  List<BlockEntry> entriesOf(int family) {
    int first = search(family);
    int end = first;
    while (end < blocks && cell(end, 0) == family) {
      end++;
    }
    checkAround(first, end);
    List<BlockEntry> entries = new ArrayList<>(end - first);
    for (int block = first; block < end; block++) {
      entries.add(
          new BlockEntry(
              file,
              family,
              cell(block, 1) % 2 == 1,
              tracks.get(cell(block, 1) / 2),
              cell(block, 2),
              cell(block, 3),
              file.unchecked().get(LONG, entryAt(block + 1) - Long.BYTES),
              cell(block, 4)));
    }
    return entries;
  }

  /** Reads unchecked bytes. The directory is sorted, so the entries beside the result prove it. */
  private int search(long family) {
    return (int) Bisect.first(0, blocks, block -> cell((int) block, 0) >= family);
  }

  private void checkAround(int first, int end) {
    long from = entryAt(Math.max(0, first - 1));
    file.check(from, entryAt(Math.min(blocks, end + 1)) - from);
  }

  private long entryAt(int block) {
    return directoryAt + (long) block * ENTRY_BYTES;
  }

  private int cell(int block, int cell) {
    return file.unchecked().get(INT, entryAt(block) + (long) cell * Integer.BYTES);
  }
}
