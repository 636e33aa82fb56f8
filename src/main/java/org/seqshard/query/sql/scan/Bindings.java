package org.seqshard.query.sql.scan;

import java.util.List;
import org.seqshard.common.engine.Dataset;

/** What one query supplies to a plan that many queries share. */
public interface Bindings {
  /** The value in a slot: a String, a Long, or a Set of either. */
  Object value(int slot);

  Dataset dataset();

  /** The rows of the {@code motifs} table. */
  List<List<String>> motifRows();
}
