/** Takes what the newest version does not show off every disk. */
@NullMarked
package org.seqshard.ingest.purge;

import org.jspecify.annotations.NullMarked;
