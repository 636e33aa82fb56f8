package org.seqshard.ingest.table;

import java.util.List;
import org.seqshard.wire.Range;
import org.seqshard.wire.Staged;
import org.seqshard.wire.TaskResult;

/**
 * What one stage made for a range.
 *
 * @param staged those of this and of earlier stages, with the nodes that have them
 */
public record Made(Range range, TaskResult result, List<Staged> staged) {}
