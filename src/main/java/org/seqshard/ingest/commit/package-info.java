/**
 * Checks a change against what is stored, and sees it through to its version, alone or with others.
 */
@NullMarked
package org.seqshard.ingest.commit;

import org.jspecify.annotations.NullMarked;
