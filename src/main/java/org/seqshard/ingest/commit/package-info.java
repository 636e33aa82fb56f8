/** Checks a change against what is stored, and sees it through to its one catalog entry. */
@NullMarked
package org.seqshard.ingest.commit;

import org.jspecify.annotations.NullMarked;
