/** The seam between SQL and whatever answers it: one dataset version, and scans of it. */
@NullMarked
package org.seqshard.common.engine;

import org.jspecify.annotations.NullMarked;
