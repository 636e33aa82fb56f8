package org.seqshard.tools.synth;

import java.util.SplittableRandom;

/**
 * A small variant packed in an int, so that variants sort by their place in a block: 16 bits of
 * offset, 2 of kind, 5 of length and 8 that choose the new letters.
 */
final class Variant {
  private static final int SUBSTITUTION = 0;
  private static final int INSERTION = 1;
  private static final int DELETION = 2;
  private static final int LONGEST_INDEL = 31;

  private Variant() {}

  /** One in eight is an indel. */
  static int draw(int offset, SplittableRandom random) {
    int kind = random.nextInt(8) > 0 ? SUBSTITUTION : random.nextBoolean() ? INSERTION : DELETION;
    int length = kind == SUBSTITUTION ? 1 : (int) Math.min(LONGEST_INDEL, 1 + Dice.gap(random, 3));
    return offset << 15 | kind << 13 | length << 8 | random.nextInt(255);
  }

  static int offset(int variant) {
    return variant >>> 15;
  }

  /** The ancestor's bases that it replaces. */
  static int removed(int variant) {
    return kind(variant) == INSERTION ? 0 : length(variant);
  }

  static int added(int variant) {
    return kind(variant) == DELETION ? 0 : length(variant);
  }

  /** Writes the letters that it adds. */
  static void write(int variant, byte[] ancestor, byte[] into, int at) {
    byte here = ancestor[offset(variant)];
    if (kind(variant) == SUBSTITUTION) {
      into[at] = Letters.substitute(here, (variant & 0xff) % 3);
    } else if (kind(variant) == INSERTION) {
      var random = new SplittableRandom(variant);
      for (int i = 0; i < length(variant); i++) {
        here = random.nextInt(4) == 0 ? here : Letters.substitute(here, random.nextInt(3));
        into[at + i] = here;
      }
    }
  }

  private static int kind(int variant) {
    return (variant >>> 13) & 3;
  }

  private static int length(int variant) {
    return (variant >>> 8) & LONGEST_INDEL;
  }
}
