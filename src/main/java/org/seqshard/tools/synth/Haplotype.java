package org.seqshard.tools.synth;

import static org.seqshard.tools.synth.Ancestor.BLOCK_BASES;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The ancestor with one sample's small variants, before anything is moved or cut. */
final class Haplotype {
  private static final double BASES_A_PRIVATE_VARIANT = 100_000 / 3.0;

  private final Ancestor ancestor;
  private final int[][] variantsByBlock;
  private final long[] blockStarts;

  Haplotype(Ancestor ancestor, int sample) {
    this.ancestor = ancestor;
    variantsByBlock = new int[ancestor.blocks()][];
    blockStarts = new long[ancestor.blocks() + 1];
    for (int block = 0; block < ancestor.blocks(); block++) {
      variantsByBlock[block] = draw(block, Dice.ALLELES.of(ancestor.seed, sample, block));
      blockStarts[block + 1] = blockStarts[block] + shifted(block, ancestor.blockLength(block));
    }
  }

  private int[] draw(int block, SplittableRandom random) {
    int length = ancestor.blockLength(block);
    IntArrayList drawn = ancestor.sites(block).draw(random);
    for (long at = Dice.gap(random, BASES_A_PRIVATE_VARIANT);
        at < length;
        at += Dice.gap(random, BASES_A_PRIVATE_VARIANT)) {
      drawn.add(Variant.draw((int) at, random));
    }
    int[] variants = drawn.toArray();
    Arrays.sort(variants);
    int kept = 0;
    int free = 0;
    for (int variant : variants) {
      int end = Variant.offset(variant) + Math.max(1, Variant.removed(variant));
      if (Variant.offset(variant) >= free && end < length) {
        variants[kept++] = variant;
        free = end;
      }
    }
    return Arrays.copyOf(variants, kept);
  }

  /** Where a stretch of the ancestor lies here. */
  Stretch place(Stretch inAncestor) {
    return new Stretch(place(inAncestor.from()), place(inAncestor.to()), inAncestor.reversed());
  }

  private long place(long position) {
    int block = (int) (position / BLOCK_BASES);
    int offset = (int) (position % BLOCK_BASES);
    return blockStarts[block] + (offset == 0 ? 0 : shifted(block, offset));
  }

  private int shifted(int block, int offset) {
    int shifted = offset;
    for (int variant : variantsByBlock[block]) {
      int before = offset - Variant.offset(variant);
      if (before <= 0) {
        break;
      }
      shifted += Variant.added(variant) - Math.min(before, Variant.removed(variant));
    }
    return shifted;
  }

  Blocks blocks() {
    return new Blocks();
  }

  /** Makes its letters a block at a time, in arrays that it uses again. */
  final class Blocks {
    private final byte[] source = new byte[BLOCK_BASES];
    private byte[] text = new byte[0];
    private byte[] reversed = new byte[0];

    /** The first letters of a stretch that is not empty, as far as one block goes. */
    ByteBuffer firstLetters(Stretch stretch) {
      int found =
          Arrays.binarySearch(blockStarts, stretch.reversed() ? stretch.to() - 1 : stretch.from());
      int block = found >= 0 ? found : -found - 2;
      int length = (int) (blockStarts[block + 1] - blockStarts[block]);
      if (length > text.length) {
        text = new byte[length + length / 8];
        reversed = new byte[text.length];
      }
      make(block);
      int from = Math.clamp(stretch.from() - blockStarts[block], 0, length);
      int to = Math.clamp(stretch.to() - blockStarts[block], 0, length);
      if (!stretch.reversed()) {
        return ByteBuffer.wrap(text, from, to - from);
      }
      Letters.reverseComplement(text, from, to, reversed);
      return ByteBuffer.wrap(reversed, 0, to - from);
    }

    private void make(int block) {
      ancestor.unpack(block, source);
      int read = 0;
      int written = 0;
      for (int variant : variantsByBlock[block]) {
        int unchanged = Variant.offset(variant) - read;
        System.arraycopy(source, read, text, written, unchanged);
        Variant.write(variant, source, text, written + unchanged);
        read += unchanged + Variant.removed(variant);
        written += unchanged + Variant.added(variant);
      }
      System.arraycopy(source, read, text, written, ancestor.blockLength(block) - read);
    }
  }
}
