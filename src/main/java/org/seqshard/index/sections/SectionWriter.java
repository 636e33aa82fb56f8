package org.seqshard.index.sections;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * Writes a file of blocks. Each block's <i>head</i>, the part that all its readers need, is kept
 * aside until the end, so that a scan of a section reads one stretch from front to back.
 *
 * <pre>
 * bodies     whatever the blocks' writers put in {@link #bodies}
 * heads      section by section, in order of family
 * directory  for each head: family, first and last sample, size (4 each), offset (8)
 * sections   for each, as in ByteWriter: track, number, notes, offset of its first entry, entries
 * trailer    offset of the sections (8)
 * </pre>
 */
public final class SectionWriter implements AutoCloseable {
  /** See {@link Section}. */
  public record Name(String track, int number) {}

  private final Map<Name, Integer> sections = new LinkedHashMap<>();
  private final Map<Name, byte[]> notes = new HashMap<>();
  private final FileOutput out;
  private final RecordSorter heads;
  private final Spill directory;
  private final ByteWriter bytes = new ByteWriter();

  public SectionWriter(FileStore store, FileKind kind) {
    this.heads = new RecordSorter(store.folder());
    this.directory = new Spill(store.folder());
    this.out = store.create(kind);
  }

  public FileOutput bodies() {
    return out;
  }

  /** A family's blocks stay in the order in which they are added. */
  public void add(Name name, int family, int firstSample, int lastSample, MemorySegment head) {
    int section = sections.computeIfAbsent(name, _ -> sections.size());
    heads.add(
        section, family, bytes.clear().number(firstSample).number(lastSample).raw(head).segment());
  }

  /** Notes are dropped unless their section gets a block. */
  public void setNotes(Name name, byte[] content) {
    notes.put(name, content);
  }

  /** The file, unless there were no blocks. */
  public Optional<FileRef> finish() {
    if (sections.isEmpty()) {
      return Optional.empty();
    }
    int[] blocks = writeHeads();
    long entriesAt = out.position();
    out.write(directory.read());
    long sectionsAt = out.position();
    for (var section : sections.entrySet()) {
      Name name = section.getKey();
      int count = blocks[section.getValue()];
      bytes.clear().text(name.track()).number(name.number());
      bytes.blob(notes.getOrDefault(name, new byte[0])).number(entriesAt).number(count);
      out.write(bytes.segment());
      entriesAt += (long) count * BlockCursor.ENTRY_BYTES;
    }
    out.writeLong(sectionsAt);
    return Optional.of(out.finish());
  }

  private int[] writeHeads() {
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
    return blocks;
  }

  @Override
  public void close() {
    try (out;
        directory) {
      heads.close();
    }
  }
}
