package org.seqshard.index.bins;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.BlockEntry;
import org.seqshard.index.sections.Deflated;
import org.seqshard.index.sections.Section;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileRef;

/** Reads the files of {@link SpellingsWriter} as one. For one request, on one thread. */
public final class Spellings {
  record Entry(int sample, int ordinal, boolean flipped, byte[] spelling) {}

  private final List<BlockCursor> cursors;

  public Spellings(List<StoredFile> files) {
    this.cursors = Section.allOf(files).stream().map(BlockCursor::new).toList();
  }

  /** Empty if none is stored. */
  public byte[] of(int sample, Bin bin) {
    List<Entry> entries = new ArrayList<>();
    for (BlockEntry block : blocks(bin.key())) {
      if (block.firstSample() <= sample && sample <= block.lastSample()) {
        read(block, id -> id == sample, entries::add);
      }
    }
    return entries.stream()
        .filter(entry -> entry.ordinal() == bin.ordinal())
        .findAny()
        .map(Entry::spelling)
        .orElse(new byte[0]);
  }

  /** Keeps the families from the low key up to the high one, and the bins of retained samples. */
  public Optional<FileRef> merge(int lowKey, int highKey, IntPredicate retained, FileStore store) {
    try (var out = new SpellingsWriter(store)) {
      int key = BlockCursor.nextFamily(cursors, lowKey);
      for (; key < highKey; key = BlockCursor.nextFamily(cursors, key + 1)) {
        int family = key;
        blocks(key).forEach(block -> read(block, retained, entry -> out.add(family, entry)));
      }
      return out.finish();
    }
  }

  private List<BlockEntry> blocks(int key) {
    List<BlockEntry> blocks = new ArrayList<>();
    for (BlockCursor cursor : cursors) {
      for (cursor.seek(key); cursor.family() == key; cursor.next()) {
        blocks.add(cursor.entry());
      }
    }
    blocks.sort(Comparator.comparingInt(BlockEntry::firstSample));
    return blocks;
  }

  private static void read(BlockEntry block, IntPredicate wanted, Consumer<Entry> sink) {
    ByteReader in = Deflated.unpack(block);
    SpellingDiff[] diffs = {
      new SpellingDiff(requireNonNull(in.blob())), new SpellingDiff(requireNonNull(in.blob()))
    };
    for (int sample = block.firstSample(), ordinal = 0; in.hasMore(); ) {
      sample += in.smallNumber();
      long step = in.signed();
      ordinal += (int) (step >> 1);
      int side = (int) (step & 1);
      MemorySegment diff = in.raw(in.number() - 1);
      if (wanted.test(sample)) {
        sink.accept(new Entry(sample, ordinal, side == 1, diffs[side].apply(diff)));
      }
    }
  }
}
