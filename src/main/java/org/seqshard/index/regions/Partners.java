package org.seqshard.index.regions;

import org.seqshard.index.filter.Row;

/** The regions with which a join pairs a row, looked up in the row's bin. For one thread. */
public sealed interface Partners permits FittingRegions, NearestRegions {
  /** Starts on a row, which must stay as it is while {@link #next} is called. */
  void find(Row row);

  /** Moves to the next partner; false at the end. */
  boolean next();

  Row row();
}
