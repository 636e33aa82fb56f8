package org.seqshard.index.bins;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.sections.Deflated;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/**
 * Writes a SPELLINGS file, in the frame of {@link SectionWriter}. A block is all head, deflated,
 * and has bins of one family. A bin in upper-case A, C, G and T is left out.
 *
 * <pre>
 * blob    the template for bins that are not flipped, and
 * blob    for those that are; then for each bin
 * number  its sample less that of the bin before, or of the block
 * signed  twice its ordinal less that of the bin before, plus one if it is flipped
 * blob    its {@link SpellingDiff}
 * </pre>
 */
public final class SpellingsWriter implements AutoCloseable {
  /** An export passes over half a block for each bin. */
  private static final int BLOCK_BINS = 512;

  private static final int BLOCK_BYTES = 1 << 20;
  private static final SectionWriter.Name SECTION = new SectionWriter.Name("", 0);

  private final SectionWriter out;
  private final List<Spellings.Entry> entries = new ArrayList<>();
  private int key;
  private long bytes;

  public SpellingsWriter(FileStore store) {
    this.out = new SectionWriter(store, FileKind.SPELLINGS);
  }

  /** Bins come in order of key. */
  public void add(int sample, BinText text) {
    add(
        text.bin().key(),
        new Spellings.Entry(sample, text.bin().ordinal(), text.bin().flipped(), text.spelling()));
  }

  void add(int family, Spellings.Entry entry) {
    if (family != key || entries.size() == BLOCK_BINS || bytes > BLOCK_BYTES) {
      endBlock();
      key = family;
    }
    if (entry.spelling().length > 0) {
      entries.add(entry);
      bytes += entry.spelling().length;
    }
  }

  private void endBlock() {
    if (entries.isEmpty()) {
      return;
    }
    entries.sort(Comparator.comparingInt(Spellings.Entry::sample));
    var block = new ByteWriter();
    var diffs = new SpellingDiff[2];
    for (int side = 0; side < diffs.length; side++) {
      byte[] template = consensus(side == 1);
      diffs[side] = new SpellingDiff(template);
      block.blob(template);
    }
    int sample = entries.getFirst().sample();
    int ordinal = 0;
    for (Spellings.Entry entry : entries) {
      int side = entry.flipped() ? 1 : 0;
      block.number(entry.sample() - sample).signed(2L * (entry.ordinal() - ordinal) + side);
      block.blob(diffs[side].encode(entry.spelling()));
      sample = entry.sample();
      ordinal = entry.ordinal();
    }
    out.add(SECTION, key, entries.getFirst().sample(), sample, Deflated.pack(block));
    entries.clear();
    bytes = 0;
  }

  /**
   * Byte by byte, the majority of the spellings of the median length, by Boyer and Moore's vote.
   */
  private byte[] consensus(boolean flipped) {
    List<byte[]> spellings =
        entries.stream()
            .filter(entry -> entry.flipped() == flipped)
            .map(Spellings.Entry::spelling)
            .sorted(Comparator.comparingInt(spelling -> spelling.length))
            .toList();
    byte[] template =
        new byte[spellings.isEmpty() ? 0 : spellings.get(spellings.size() / 2).length];
    int[] leads = new int[template.length];
    for (byte[] spelling : spellings) {
      for (int i = 0; spelling.length == template.length && i < template.length; i++) {
        template[i] = leads[i] == 0 ? spelling[i] : template[i];
        leads[i] += template[i] == spelling[i] ? 1 : -1;
      }
    }
    return template;
  }

  /** The file, unless no bin has a spelling. */
  public Optional<FileRef> finish() {
    endBlock();
    return out.finish();
  }

  @Override
  public void close() {
    out.close();
  }
}
