/** Results as a stream of column batches, the one form that rows take from shard to client. */
@NullMarked
package org.seqshard.common.columns;

import org.jspecify.annotations.NullMarked;
