package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.KEY_BASES;
import static org.seqshard.index.suffix.Entry.KEY_BITS;
import static org.seqshard.index.suffix.Entry.LEFT_BASES;
import static org.seqshard.index.suffix.Entry.mask;

import com.carrotsearch.hppc.BitMixer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * Sorts the suffixes of new dictionary text into one file, with 32 bytes of heap for each entry
 * that it may buffer. Not thread-safe: give each thread its own, and pass all their files to {@link
 * SuffixRuns}.
 */
public final class SuffixSorter implements AutoCloseable {
  private final int stride;
  private final FileKind kind;
  private final FileStore scratch;
  private final int bufferEntries;
  private final Share share;
  private final EntryBuffer buffer = new EntryBuffer();
  private final List<FileRef> spills = new ArrayList<>();
  private final BitSet bufferedFamilies = new BitSet();
  private int maxOffset;

  public SuffixSorter(int stride, FileKind kind, FileStore scratch, int bufferEntries) {
    this(stride, kind, scratch, bufferEntries, Share.ALL);
  }

  public SuffixSorter(
      int stride, FileKind kind, FileStore scratch, int bufferEntries, Share share) {
    this.share = share;
    this.kind = kind;
    this.stride = stride;
    this.scratch = scratch;
    this.bufferEntries = bufferEntries;
  }

  /**
   * Takes a piece of a family's dictionary. A match is found if the 32-base window at its start
   * lies within one piece.
   *
   * @param bases packed as in {@link Bases}, with its spare word; read during the call only
   */
  public void add(int family, int firstOffset, long[] bases, int length) {
    add(family, firstOffset, bases, length, 0, length - Bases.WINDOW + 1);
  }

  /** The same, but only for the windows that start from one place in the piece up to another. */
  public void add(int family, int firstOffset, long[] bases, int length, int from, int to) {
    int last = to - 1 + Seed.MAX_START;
    for (int at = from + Math.floorMod(-firstOffset - from, stride); at <= last; at += stride) {
      long pointer = Entry.pointerTo(family, firstOffset + at);
      // Beyond the piece come random bases: a constant would crowd a few buckets.
      long noise = BitMixer.mix64(pointer);
      long missingRight = mask(2 * Math.max(0, at + KEY_BASES - length));
      long known = Bases.window(bases, at) >>> (Long.SIZE - KEY_BITS);
      long key = (known & ~missingRight) | (noise & missingRight);
      if (!share.has(key, noise)) {
        continue;
      }
      int leftBases = Math.min(at, LEFT_BASES);
      long left = Bases.window(bases, at - leftBases) >>> 1 >>> (Long.SIZE - 1 - 2 * leftBases);
      buffer.add(
          Entry.high(key, pointer),
          Entry.low(
              pointer, left | (noise >>> (Long.SIZE - Entry.LEFT_BITS) & ~mask(2 * leftBases))));
      bufferedFamilies.set(family);
      maxOffset = Math.max(maxOffset, firstOffset + at);
      if (buffer.size() == bufferEntries) {
        spill();
      }
    }
  }

  /** The sorted file, which the caller deletes in the end, or nothing if there were no entries. */
  public Optional<FileRef> finish() {
    spill();
    return spills.size() == 1
        ? Optional.of(spills.removeLast())
        : SuffixRuns.mergeFamilies(scratch.open(spills), 0, Candidate.KEYS, scratch);
  }

  private void spill() {
    int entries = buffer.size();
    if (entries == 0) {
      return;
    }
    buffer.sort();
    long firstKey = Entry.key(buffer.high(0));
    long lastKey = Entry.key(buffer.high(entries - 1));
    var families = new FamilyNumbers(bufferedFamilies);
    var layout = RunLayout.choose(stride, families.count(), maxOffset, entries, firstKey, lastKey);
    try (var out = scratch.create(kind)) {
      var writer = new RunWriter(layout, families, out);
      for (int i = 0; i < entries; i++) {
        writer.add(buffer.high(i), buffer.low(i));
      }
      spills.add(writer.finish());
    }
    buffer.clear();
    bufferedFamilies.clear();
  }

  @Override
  public void close() {
    spills.forEach(spill -> scratch.delete(spill.getName()));
  }
}
