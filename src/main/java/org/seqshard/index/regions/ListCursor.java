package org.seqshard.index.regions;

import org.jspecify.annotations.Nullable;

/** Lists in the order of their keys, as the input of a new file. */
public interface ListCursor {
  /** Null at the end. Every region of the list before must have been read. */
  @Nullable ListHead nextList();

  StoredRegion nextRegion();

  /** Adds the list that was last given, and perhaps the rest of its block along with it. */
  default void addTo(RegionWriter writer, ListHead list) {
    writer.add(list, this);
  }
}
