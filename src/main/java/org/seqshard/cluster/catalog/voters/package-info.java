/**
 * Keeps a Raft group alive: admits restarted voters, replaces lost ones, and forms a new group from
 * all voters' logs when the old one has lost its majority.
 */
@NullMarked
package org.seqshard.cluster.catalog.voters;

import org.jspecify.annotations.NullMarked;
