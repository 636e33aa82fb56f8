package org.seqshard.index.regions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.seqshard.index.dna.Candidate;
import org.seqshard.store.StoredFile;

/** The REGIONS files of one bin range, opened for reading. Thread-safe. */
public final class RegionIndex {
  private final List<RegionFile> files;

  private RegionIndex(List<RegionFile> files) {
    this.files = files;
  }

  /** Reads only the files' trailers. Their order has no effect on the order of rows. */
  public static RegionIndex open(List<StoredFile> files) {
    return new RegionIndex(
        files.stream()
            .sorted(Comparator.comparing(file -> file.ref().getName()))
            .map(RegionFile::new)
            .toList());
  }

  /** The lowest key from this one on that has a list, or {@link Candidate#KEYS}. */
  int nextFamily(int from) {
    int next = Candidate.KEYS;
    for (RegionFile file : files) {
      next = Math.min(next, file.nextFamily(from));
    }
    return next;
  }

  /** Shows the visitor each list of the family, with its track. Some lists are empty. */
  public void forEachList(int family, BiConsumer<String, RegionList> visitor) {
    var list = new RegionList();
    for (BlockEntry entry : entries(family, block -> !block.labels())) {
      var block = new Block(entry);
      for (int index = 0; index < block.lists; index++) {
        list.moveTo(block, index);
        visitor.accept(entry.track(), list);
      }
    }
  }

  List<BlockEntry> entries(int family, Predicate<BlockEntry> isWanted) {
    List<BlockEntry> wanted = new ArrayList<>();
    for (RegionFile file : files) {
      for (BlockEntry entry : file.entriesOf(family)) {
        if (isWanted.test(entry)) {
          wanted.add(entry);
        }
      }
    }
    return wanted;
  }
}
