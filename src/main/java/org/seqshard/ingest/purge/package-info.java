/**
 * Builds every range anew: to take what the newest version does not show off every disk, or to
 * bring the files of an earlier release into this format.
 */
@NullMarked
package org.seqshard.ingest.purge;

import org.jspecify.annotations.NullMarked;
