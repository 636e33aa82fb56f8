/** One row at a time: how a scan filters hits and regions, and turns them into batches. */
@NullMarked
package org.seqshard.index.filter;

import org.jspecify.annotations.NullMarked;
