/** Reads a stored sample back from its ranges. */
@NullMarked
package org.seqshard.ingest.export;

import org.jspecify.annotations.NullMarked;
