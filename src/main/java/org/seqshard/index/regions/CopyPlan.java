package org.seqshard.index.regions;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.ObjectIntHashMap;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Bin;

/**
 * Decides which of a sample's bins get a copy of each region of a track, and describes the lists
 * that result. A draft can have a million contigs, so none has objects of its own unless it has
 * several bins.
 */
final class CopyPlan {
  /** A list's coordinates are in the heap while its block is written, at 56 bytes a region. */
  static final int MAX_REGIONS_PER_BIN = 1_000_000;

  /** A name is held, and stored, for every bin to which its region is the nearest. */
  private static final long MAX_NEIGHBOUR_NAME_BYTES = 1 << 27;

  /** With its nearest regions, or with the entries of its contig. */
  private static final int BIN_BYTES = 192;

  private final WorkMemory.Peak nameMemory = new WorkMemory.Peak();
  private final List<Bin> bins;
  private final int halo;
  private final long[] starts;
  private final int[] sizes;

  /** A contig is known by its first bin. */
  private final ObjectIntHashMap<String> contigs = new ObjectIntHashMap<>();

  private final int[] binsOfContig;
  private final BitSet binsWithLists = new BitSet();
  private final IntObjectHashMap<FarRegionsBuilder> beyonds = new IntObjectHashMap<>();
  private long neighbourNameBytes;

  CopyPlan(List<Bin> unordered, int halo) {
    WorkMemory.take((long) BIN_BYTES * unordered.size());
    this.bins =
        unordered.stream()
            .sorted(Comparator.comparing(Bin::chrom).thenComparingLong(Bin::start))
            .toList();
    this.halo = halo;
    this.starts = bins.stream().mapToLong(Bin::start).toArray();
    this.sizes = new int[bins.size()];
    this.binsOfContig = new int[bins.size()];
    for (int bin = 0; bin < bins.size(); bin++) {
      contigs.putIfAbsent(bins.get(bin).chrom(), bin);
      binsOfContig[contigs.get(bins.get(bin).chrom())]++;
    }
  }

  static long fileOrder(Bin bin) {
    return (long) bin.key() << Integer.SIZE | bin.ordinal();
  }

  /** Returns the bins that hold a position within the halo of the region's start to end. */
  List<Bin> add(String chrom, StoredRegion region) {
    int contig = contigs.getOrDefault(chrom, -1);
    if (contig < 0 || region.end() > bins.get(contig).chromLength()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "The sample has no contig \"%s\" with %d bases.".formatted(chrom, region.end()));
    }
    int count = binsOfContig[contig];
    if (!binsWithLists.get(contig)) {
      binsWithLists.set(contig, contig + count);
      if (count > 1) {
        beyonds.put(contig, new FarRegionsBuilder(count, this::holdNames));
      }
    }
    int first = binAt(contig, region.start() - halo);
    int last = binAt(contig, region.end() + halo);
    for (int bin = first; bin <= last; bin++) {
      if (++sizes[bin] > MAX_REGIONS_PER_BIN) {
        throw new SeqshardException(
            ErrorCode.TOO_LARGE,
            "More than %,d regions of one track touch %s:%d-%d. Merge them or split the track."
                .formatted(MAX_REGIONS_PER_BIN, chrom, starts[bin] + 1, bins.get(bin).end()));
      }
    }
    if (count > 1) {
      beyonds.get(contig).add(region, first - contig, last - contig);
    }
    return bins.subList(first, last + 1);
  }

  private void holdNames(long bytes) {
    neighbourNameBytes += bytes;
    if (neighbourNameBytes > MAX_NEIGHBOUR_NAME_BYTES) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          ("The track's names are too long. Each bin of the genome keeps those of its nearest"
                  + " regions, which may take %,d bytes in all. Shorten the names.")
              .formatted(MAX_NEIGHBOUR_NAME_BYTES));
    }
    nameMemory.reach(neighbourNameBytes);
  }

  private int binAt(int contig, long position) {
    int found = Arrays.binarySearch(starts, contig, contig + binsOfContig[contig], position);
    return found >= 0 ? found : Math.max(contig, -found - 2);
  }

  /** Ends the adding. Gives, in file order, the number of every bin of the contigs with regions. */
  int[] finish() {
    for (var contig : beyonds) {
      contig.value.spread();
    }
    long[] orders = bins.stream().mapToLong(CopyPlan::fileOrder).toArray();
    return IndirectSort.mergesort(
        binsWithLists.stream().toArray(), (a, b) -> Long.compare(orders[a], orders[b]));
  }

  Bin bin(int number) {
    return bins.get(number);
  }

  int size(int number) {
    return sizes[number];
  }

  ListHead.Place place(Bin bin) {
    long end = bin.end() == bin.chromLength() ? bin.end() + 1 : bin.end();
    return new ListHead.Place(bin.chrom(), bin.start(), end, halo);
  }

  FarRegions beyond(int number) {
    Bin bin = bins.get(number);
    int contig = contigs.get(bin.chrom());
    return binsOfContig[contig] == 1
        ? FarRegions.NOTHING
        : beyonds.get(contig).of(number - contig, bin.start() - halo, place(bin).end() - 1 + halo);
  }
}
