/**
 * Which nodes should hold a range, and how files get there. A copy counts only once its content has
 * earned its name and is synced.
 */
@NullMarked
package org.seqshard.cluster.replica;

import org.jspecify.annotations.NullMarked;
