package org.seqshard.index.regions;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileOutput;

/**
 * Keeps the heads of a file's blocks aside, and ends the file with them, section by section. A scan
 * of a track thus reads one stretch from front to back. {@link RegionWriter} has the layout.
 */
final class HeadWriter implements AutoCloseable {
  private record SectionName(String track, boolean labels) {}

  private final Map<SectionName, Integer> sections = new LinkedHashMap<>();
  private final RecordSorter heads;
  private final Spill directory;
  private final ByteWriter bytes = new ByteWriter();

  HeadWriter(Path scratch) {
    this.heads = new RecordSorter(scratch);
    this.directory = new Spill(scratch);
  }

  /** Takes the head of the block whose first list has this key. */
  void add(ListHead.Key key, int lastSample, MemorySegment head) {
    int section =
        sections.computeIfAbsent(new SectionName(key.track(), key.labels()), _ -> sections.size());
    bytes.clear().number(key.sample()).number(lastSample).raw(head);
    heads.add(section, key.family(), bytes.segment());
  }

  void writeTo(FileOutput out) {
    int[] blocks = new int[sections.size()];
    var entry = ByteBuffer.allocate(BlockCursor.ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (RecordSorter.Cursor sorted = heads.sorted(); sorted.next(); ) {
      blocks[(int) sorted.major()]++;
      var in = new ByteReader(sorted.payload(), 0);
      entry.clear().putInt((int) sorted.minor()).putInt(in.smallNumber()).putInt(in.smallNumber());
      MemorySegment head = sorted.payload().asSlice(in.position());
      entry.putInt((int) head.byteSize()).putLong(out.position());
      directory.write(MemorySegment.ofArray(entry.array()));
      out.write(head);
    }
    long entriesAt = out.position();
    out.write(directory.read());
    long sectionsAt = out.position();
    for (var section : sections.entrySet()) {
      int count = blocks[section.getValue()];
      bytes.clear().text(section.getKey().track()).number(section.getKey().labels() ? 1 : 0);
      out.write(bytes.number(entriesAt).number(count).segment());
      entriesAt += (long) count * BlockCursor.ENTRY_BYTES;
    }
    out.writeLong(sectionsAt);
  }

  @Override
  public void close() {
    try (directory) {
      heads.close();
    }
  }
}
