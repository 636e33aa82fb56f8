/** Where a node keeps the staged bytes of a load, and how they reach other nodes. */
@NullMarked
package org.seqshard.ingest.transfer;

import org.jspecify.annotations.NullMarked;
