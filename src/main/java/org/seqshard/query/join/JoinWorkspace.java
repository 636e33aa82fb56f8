package org.seqshard.query.join;

import java.nio.file.Path;
import org.seqshard.common.Cancellation;
import org.seqshard.common.engine.Engine;

/**
 * Where one query gets its rows, and where it may keep them.
 *
 * @param maxRows the most that one index may hold
 */
record JoinWorkspace(Engine shards, Path scratch, Cancellation cancellation, long maxRows) {}
