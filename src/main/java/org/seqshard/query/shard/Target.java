package org.seqshard.query.shard;

import org.seqshard.wire.RangeRead;

/** A range that a request asks for, with its files. */
record Target(RangeRead read, OpenRange range) {}
