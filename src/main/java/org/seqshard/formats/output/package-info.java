/**
 * Writes a result in the formats that users ask for, batch by batch. A writer puts a format's
 * ending only after the last row, so that a result that failed half way never reads as whole.
 */
@NullMarked
package org.seqshard.formats.output;

import org.jspecify.annotations.NullMarked;
