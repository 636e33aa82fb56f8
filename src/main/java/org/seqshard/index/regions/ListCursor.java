package org.seqshard.index.regions;

import org.jspecify.annotations.Nullable;

/** Lists in the order of their keys, as the input of a new file. */
public interface ListCursor {
  /** Null at the end. The list before must have been read whole. */
  ListHead.@Nullable Key nextList();

  /** Once for each list, before its regions. Its names can be too long to hold for all cursors. */
  ListHead head(ListHead.Key key);

  StoredRegion nextRegion();

  /** Adds the list that was last given, and perhaps the rest of its block along with it. */
  default void addTo(RegionWriter writer, ListHead.Key key) {
    writer.add(head(key), this);
  }
}
