/**
 * Answers a scan of matches from bin ranges: candidates or a dictionary scan give hits in the
 * dictionary, spans turn those into hits in samples, and filters, joins and counts follow. The same
 * files and scan always give the same rows in the same order.
 */
@NullMarked
package org.seqshard.index.match;

import org.jspecify.annotations.NullMarked;
