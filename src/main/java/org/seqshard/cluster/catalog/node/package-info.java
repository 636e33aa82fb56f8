/**
 * The catalog as one node runs it: joining, following changes, heartbeats and submitting commands.
 * It uses platform threads, since virtual ones wait behind a busy query on a node with one core.
 */
@NullMarked
package org.seqshard.cluster.catalog.node;

import org.jspecify.annotations.NullMarked;
