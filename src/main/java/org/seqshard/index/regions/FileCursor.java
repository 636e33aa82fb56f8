package org.seqshard.index.regions;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;

/** The lists that a merge takes from one section of a file. */
final class FileCursor implements ListCursor {
  private final BlockCursor blocks;
  private final int high;
  private final Retained retained;
  private final RegionList list = new RegionList();
  private @Nullable RegionBlock opened;
  private int nextList;
  private int nextRegion;

  FileCursor(Section section, int low, int high, Retained retained) {
    this.blocks = new BlockCursor(section);
    this.high = high;
    this.retained = retained;
    blocks.seek(low);
  }

  @Override
  public ListHead.@Nullable Key nextList() {
    for (; blocks.family() < high; blocks.next()) {
      if (opened == null) {
        opened = new RegionBlock(blocks.entry());
        nextList = 0;
      }
      while (nextList < opened.lists) {
        list.moveTo(opened, nextList++);
        if (retained.test(blocks.section.track(), list.sample(), list.generation())) {
          nextRegion = 0;
          return new ListHead.Key(
              blocks.family(),
              blocks.section.track(),
              list.sample(),
              list.generation(),
              list.ordinal());
        }
      }
      opened = null;
    }
    return null;
  }

  @Override
  public ListHead head(ListHead.Key key) {
    return list.head(key);
  }

  @Override
  public void addTo(RegionWriter writer, ListHead.Key key) {
    RegionBlock block = list.block();
    if (nextList == 1 && RegionWriter.isFull(block) && retainsAll(block)) {
      writer.copy(key, block);
      nextList = block.lists;
    } else {
      writer.add(head(key), this);
    }
  }

  private boolean retainsAll(RegionBlock block) {
    BinTable bins = block.bins();
    return IntStream.range(0, block.lists)
        .allMatch(
            row ->
                retained.test(
                    blocks.section.track(), bins.sample(row), (int) bins.generation.get(row)));
  }

  @Override
  public StoredRegion nextRegion() {
    return list.stored(nextRegion++);
  }
}
