/**
 * What the cluster agrees on, as one immutable value, and the commands that change it. Applying a
 * command is a pure function, so every node that applies the same commands has the same state.
 */
@NullMarked
package org.seqshard.cluster.catalog;

import org.jspecify.annotations.NullMarked;
