/**
 * A build's steps, and each node's work on its tasks. Nothing that they write is visible before the
 * commit.
 */
@NullMarked
package org.seqshard.ingest.build;

import org.jspecify.annotations.NullMarked;
