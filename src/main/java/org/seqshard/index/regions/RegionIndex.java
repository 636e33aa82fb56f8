package org.seqshard.index.regions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.seqshard.index.store.StoredFile;

/** The REGIONS files of one bin range, opened for reading. Thread-safe. */
public final class RegionIndex {
  private final List<Section> sections;

  private RegionIndex(List<Section> sections) {
    this.sections = sections;
  }

  /** Reads only the files' trailers. Their order has no effect on the order of rows. */
  public static RegionIndex open(List<StoredFile> files) {
    return new RegionIndex(
        files.stream()
            .sorted(Comparator.comparing(file -> file.ref().getName()))
            .flatMap(file -> Section.allOf(file).stream())
            .toList());
  }

  /** Shows the visitor each list of the family, with its track. Some lists are empty. */
  public void forEachList(int family, BiConsumer<String, RegionList> visitor) {
    var list = new RegionList();
    for (BlockCursor cursor : cursors(section -> !section.labels())) {
      for (cursor.seek(family); cursor.family() == family; cursor.next()) {
        var block = new Block(cursor.entry());
        for (int index = 0; index < block.lists; index++) {
          list.moveTo(block, index);
          visitor.accept(cursor.section.track(), list);
        }
      }
    }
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
