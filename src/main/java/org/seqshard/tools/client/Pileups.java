package org.seqshard.tools.client;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.Arrays;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.index.regions.TrackStager;

/** Finds a base with more regions than a bin may have, however a cluster cuts its bins. */
final class Pileups {
  private static final int MOST = TrackStager.MAX_REGIONS_PER_BIN;

  private final Multiset<String> byContig = HashMultiset.create();

  void count(Region region) {
    byContig.add(region.chrom());
  }

  /** Reads the track again for each contig that has enough regions, which is seldom any. */
  void refuseAny(TrackInput track, ContigLengths contigs) throws IOException {
    for (String contig : byContig.elementSet()) {
      if (byContig.count(contig) > MOST) {
        refuseOn(contig, track, contigs);
      }
    }
  }

  private static void refuseOn(String contig, TrackInput track, ContigLengths contigs)
      throws IOException {
    // Twice the position, and one more for an end: regions that only touch share a bin too.
    var edges = new LongArrayList();
    var _ =
        track.read(
            contigs,
            region -> {
              if (region.chrom().equals(contig)) {
                edges.add(2 * region.start(), 2 * region.end() + 1);
              }
            });
    Arrays.sort(edges.buffer, 0, edges.size());
    int depth = 0;
    for (int i = 0; i < edges.size(); i++) {
      depth += edges.get(i) % 2 == 0 ? 1 : -1;
      if (depth > MOST) {
        throw new SeqshardException(
            ErrorCode.TOO_LARGE,
            "%s: more than %,d regions touch %s:%d. Merge them or split the track."
                .formatted(track.file().name(), MOST, contig, edges.get(i) / 2 + 1));
      }
    }
  }
}
