package org.seqshard.tools.reference;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.seqshard.common.Strand;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.wire.MatchSource;

/** Tries every motif, on both strands, at every position of one sample as its file streams by. */
public final class MotifSearch {
  private static final int BITS_A_BASE = 4;
  private static final int TAIL_BASES = Long.SIZE / BITS_A_BASE;
  private static final byte[] BIT_BY_LETTER = new byte[128];

  static {
    for (char letter : "ACGTUacgtu".toCharArray()) {
      char base = Character.toUpperCase(letter);
      BIT_BY_LETTER[letter] = (byte) (1 << Site.BASES.indexOf(base == 'U' ? 'T' : base));
    }
  }

  private final List<Site> sites = new ArrayList<>();
  private final int maxMismatches;
  private final Consumer<Hit> hits;

  /** The contig's latest bases, by position modulo the length; 0 for any other letter. */
  private final byte[] recent;

  private final long[] tails;
  private final int[] leastTailMatches;
  private String chrom = "";
  private long bases;

  private MotifSearch(MatchSource source, Consumer<Hit> hits) {
    this.maxMismatches = source.getMaxMismatches();
    this.hits = hits;
    for (String motif : source.getMotifsList()) {
      sites.add(Site.of(motif, source.getPam5(), source.getPam3(), Strand.PLUS));
      sites.add(Site.of(motif, source.getPam5(), source.getPam3(), Strand.MINUS));
    }
    int longest = sites.stream().mapToInt(site -> site.allowed().length).max().orElse(1);
    recent = new byte[2 * Integer.highestOneBit(longest)];
    tails = new long[sites.size()];
    leastTailMatches = new int[sites.size()];
    for (int i = 0; i < tails.length; i++) {
      for (byte allowed : sites.get(i).allowed()) {
        tails[i] = (tails[i] << BITS_A_BASE) | allowed;
      }
      leastTailMatches[i] = Math.min(TAIL_BASES, sites.get(i).allowed().length) - maxMismatches;
    }
  }

  public static void run(SampleInput sample, MatchSource source, Consumer<Hit> hits) {
    try {
      sample.readFasta(new MotifSearch(source, hits).new Sink());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private final class Sink implements FastaSink {
    private long tail;

    @Override
    public void contig(String name, String header, long line) {
      chrom = name;
      bases = 0;
    }

    @Override
    public void letters(byte[] letters, int from, int to) {
      for (int i = from; i < to; i++) {
        byte base = BIT_BY_LETTER[letters[i]];
        recent[(int) (bases++ & (recent.length - 1))] = base;
        tail = (tail << BITS_A_BASE) | base;
        for (int site = 0; site < tails.length; site++) {
          // One instruction on the last 16 bases spares nearly every full comparison.
          if (Long.bitCount(tail & tails[site]) >= leastTailMatches[site]) {
            compare(sites.get(site));
          }
        }
      }
    }

    @Override
    public void endContig() {}
  }

  /** Reports the site if it ends at the latest base. */
  private void compare(Site site) {
    long start = bases - site.allowed().length;
    if (start < 0) {
      return;
    }
    int mismatches = 0;
    for (int i = 0; i < site.allowed().length; i++) {
      byte base = baseAt(start + i);
      if ((base & site.allowed()[i]) == 0
          && (base == 0 || site.isPam(i) || ++mismatches > maxMismatches)) {
        return;
      }
    }
    long hitStart = start + site.motifOffset();
    hits.accept(
        new Hit(site.motif(), chrom, hitStart, site.strand(), mismatches, text(site, hitStart)));
  }

  private String text(Site site, long start) {
    boolean plus = site.strand() == Strand.PLUS;
    var text = new StringBuilder();
    for (int i = 0; i < site.motif().length(); i++) {
      int base = Integer.numberOfTrailingZeros(baseAt(start + i));
      text.append(Site.BASES.charAt(plus ? base : 3 - base));
    }
    return (plus ? text : text.reverse()).toString();
  }

  private byte baseAt(long position) {
    return recent[(int) (position & (recent.length - 1))];
  }
}
