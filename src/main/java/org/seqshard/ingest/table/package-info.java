/**
 * A build as a table of tasks, with a row for each range. It does no input or output of its own,
 * and runs on one thread: clock, network and chance come from a {@link
 * org.seqshard.ingest.table.World}, so that a seed replays it.
 *
 * <p>A task is finished once two nodes have what it made. A commit names only holders that have
 * synced all of a row's files, in the run of theirs that the catalog knows.
 */
@NullMarked
package org.seqshard.ingest.table;

import org.jspecify.annotations.NullMarked;
