package org.seqshard.index.bins;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.List;
import org.seqshard.index.bins.Homes.Run;
import org.seqshard.index.bins.Landmarks.Landmark;
import org.seqshard.index.bins.PackedGenome.Contig;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.Spill;

/**
 * Cuts contigs midway between runs of landmarks that have different {@link Homes}. Text out of any
 * run's reach is <i>loose</i>: it is cut evenly, and each piece joins the family of its lowest
 * 32-mer. The pieces of all satellites have the same few, so a long stretch between two runs goes
 * by the first of those instead.
 */
final class BinCutter {
  private static final int REACH_IN_RADII = 4;

  /** Keeps a bin with its flanks under the 2^20 bases that the text index takes. */
  private static final int MOST_REACH = 500_000;

  /** One sample puts about this much in a family before the family spills to another key. */
  private static final int FAMILY_IN_RADII = 32;

  /** The families that all loose pieces under a quarter of a radius share. */
  private static final int POOLS = 1024;

  private final Landmarks landmarks;
  private final Homes homes;
  private final int radius;
  private final int reach;
  private final ByteWriter entry = new ByteWriter();
  private final LongLongHashMap basesByFamily = new LongLongHashMap();

  private BinCutter(PackedGenome genome, Landmarks landmarks, int radius, Guide guide) {
    this.landmarks = landmarks;
    this.radius = radius;
    this.reach = (int) Math.min((long) REACH_IN_RADII * radius, MOST_REACH);
    this.homes = new Homes(landmarks, genome.contigs(), reach, guide);
  }

  /** Writes a {@link Directory} up to its spelling. */
  static void cut(PackedGenome genome, Landmarks landmarks, int radius, Guide guide, Spill out) {
    var cutter = new BinCutter(genome, landmarks, radius, guide);
    out.write(cutter.entry.number(genome.contigs().size()).segment());
    for (Contig contig : genome.contigs()) {
      long length = contig.end() - contig.start();
      Directory.writeContig(cutter.entry.clear(), contig.name(), contig.header(), length);
      cutter.cut(contig);
      out.write(cutter.entry.segment());
    }
  }

  private void cut(Contig contig) {
    List<Run> runs = homes.runs(contig);
    long done = contig.start();
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      long start = run.middle() - reach;
      if (i > 0 && start - done > reach) {
        Run before = runs.get(i - 1);
        cutEvenly(done, start, (_, length) -> add(~before.family(), before.flipped(), length));
      } else if (done < start) {
        cutEvenly(done, start, this::addByContent);
      }
      done = Math.max(done, start);
      long border = i + 1 < runs.size() ? (run.last() + runs.get(i + 1).first()) / 2 : contig.end();
      long end = Math.min(border, run.middle() + reach);
      if (end > done) {
        add(run.family(), run.flipped(), end - done);
        done = end;
      }
    }
    if (done < contig.end() || runs.isEmpty()) {
      cutEvenly(done, contig.end(), this::addByContent);
    }
  }

  /** Gives each piece's start and length. */
  private void cutEvenly(long from, long to, LongLongProcedure pieces) {
    long start = from;
    for (long left = Math.max(1, Math.ceilDiv(to - from, reach)); left > 0; left--) {
      long length = (to - start) / left;
      pieces.apply(start, length);
      start += length;
    }
  }

  private void addByContent(long start, long length) {
    Landmark lowest = landmarks.lowestWithin(start, start + length);
    boolean tiny = length < radius / 4;
    long family = tiny ? Math.floorMod(BitMixer.mix64(lowest.hash()), POOLS) : lowest.hash();
    add(family, lowest.flipped(), length);
  }

  private void add(long family, boolean flipped, long length) {
    // Even an empty bin takes room in its family.
    long cost = length + Bases.WINDOW;
    long spills = (basesByFamily.addTo(family, cost) - cost) / ((long) FAMILY_IN_RADII * radius);
    // Pools and lowest hashes crowd near zero, so the key is hashed again.
    long mixed = BitMixer.mix64(BitMixer.mix64(~family) + spills);
    int key = (int) (mixed >>> (Long.SIZE - Candidate.KEY_BITS));
    Directory.writeBin(entry, key, flipped, length);
  }
}
