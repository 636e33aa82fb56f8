package org.seqshard.tools.synth;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The consensus of each kind of repeat in one ancestor, and copies of them, in lower case. */
final class RepeatFamilies {
  private static final int ALU_BASES = 300;
  private static final int ALU_TAIL_BASES = 18;
  private static final int L1_BASES = 6000;
  private static final int MONOMER_BASES = 171;
  private static final int MONOMERS_A_UNIT = 12;

  final byte[] alu;
  final byte[] l1;
  private final byte[] satelliteUnit = new byte[MONOMER_BASES * MONOMERS_A_UNIT];

  RepeatFamilies(long seed) {
    SplittableRandom random = Dice.FAMILIES.of(seed);
    alu = Letters.masked(Letters.random(random, ALU_BASES));
    Arrays.fill(alu, ALU_BASES - ALU_TAIL_BASES, ALU_BASES, (byte) 'a');
    l1 = Letters.masked(Letters.random(random, L1_BASES));
    byte[] monomer = Letters.masked(Letters.random(random, MONOMER_BASES));
    for (int i = 0; i < MONOMERS_A_UNIT; i++) {
      byte[] copy = Letters.diverge(monomer.clone(), 0.15, random);
      System.arraycopy(copy, 0, satelliteUnit, i * MONOMER_BASES, MONOMER_BASES);
    }
  }

  byte[] aluCopy(SplittableRandom random) {
    return aged(alu.clone(), random);
  }

  /** Most copies have lost their 5' end; the mean length is 1,440. */
  byte[] l1Copy(SplittableRandom random) {
    int length = (int) Dice.logUniform(random, 100, L1_BASES);
    return aged(Arrays.copyOfRange(l1, L1_BASES - length, L1_BASES), random);
  }

  private static byte[] aged(byte[] copy, SplittableRandom random) {
    Letters.diverge(copy, random.nextDouble(0.02, 0.20), random);
    return random.nextBoolean() ? copy : Letters.reverseComplement(copy);
  }

  /** The mean length is 50. */
  static byte[] microsatellite(SplittableRandom random) {
    byte[] unit = Letters.masked(Letters.random(random, random.nextInt(1, 7)));
    return tandem(unit, 0, random.nextInt(15, 86));
  }

  /** Part of an array of higher-order units, as at a centromere. */
  byte[] satellite(long position, int length, SplittableRandom random) {
    return Letters.diverge(tandem(satelliteUnit, position, length), 0.01, random);
  }

  private static byte[] tandem(byte[] unit, long phase, int length) {
    byte[] letters = new byte[length];
    for (int i = 0; i < length; i++) {
      letters[i] = unit[(int) ((phase + i) % unit.length)];
    }
    return letters;
  }
}
