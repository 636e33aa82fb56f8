/**
 * Moves work into scans, one rewrite a class. Whatever a scan does not do exactly stays above it.
 */
@NullMarked
package org.seqshard.query.sql.rewrite;

import org.jspecify.annotations.NullMarked;
