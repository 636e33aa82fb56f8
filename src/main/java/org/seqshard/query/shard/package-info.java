/**
 * Reads ranges for gateways. A request names the set of files to read, and a node that lacks any of
 * them refuses that range, so a stale or empty node cannot give a stale answer. Needs no catalog.
 */
@NullMarked
package org.seqshard.query.shard;

import org.jspecify.annotations.NullMarked;
