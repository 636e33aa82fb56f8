/**
 * Makes and copies the files of a new version. Nothing that it writes is visible before the commit.
 */
@NullMarked
package org.seqshard.ingest.build;

import org.jspecify.annotations.NullMarked;
