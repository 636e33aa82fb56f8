package org.seqshard.index.regions;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.TrackChoice;

/** The REGIONS files of one bin range, opened for reading. Thread-safe. */
public final class RegionIndex {
  private final List<Section> sections;

  private RegionIndex(List<Section> sections) {
    this.sections = sections;
  }

  /** Reads only the files' trailers. Their order has no effect on the order of rows. */
  public static RegionIndex open(List<StoredFile> files) {
    return new RegionIndex(Section.allOf(files));
  }

  /** Shows the visitor the family's lists of some samples' contents. Some lists are empty. */
  public void forEachList(
      int family,
      TrackChoice contents,
      int firstSample,
      int lastSample,
      Consumer<RegionList> visitor) {
    var samples = new BitSet();
    samples.set(firstSample, lastSample + 1);
    new TrackLists(this, contents, samples, _ -> false, new Cancellation())
        .forEach(family, firstSample, lastSample, visitor);
  }

  /** One sample's content of a track. */
  public record Content(String track, int sample, int generation) {}

  /**
   * Those with a list that lacks some of the regions within this halo. Reads every block's head.
   */
  public Set<Content> narrowerThan(int halo) {
    Set<Content> narrow = new HashSet<>();
    for (BlockCursor cursor : cursors(section -> section.number() == RegionWriter.SECTION)) {
      for (; cursor.family() < Candidate.KEYS; cursor.next()) {
        var block = new RegionBlock(cursor.entry());
        BinTable bins = block.bins();
        for (int list = 0; list < block.lists; list++) {
          if (bins.halo.get(list) < halo) {
            narrow.add(
                new Content(
                    cursor.section.track(), bins.sample(list), (int) bins.generation.get(list)));
          }
        }
      }
    }
    return narrow;
  }

  List<BlockCursor> cursors(Predicate<Section> isWanted) {
    List<BlockCursor> cursors = new ArrayList<>();
    for (Section section : sections) {
      if (isWanted.test(section)) {
        cursors.add(new BlockCursor(section));
      }
    }
    return cursors;
  }
}
