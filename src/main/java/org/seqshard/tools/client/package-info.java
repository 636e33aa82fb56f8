/**
 * A Java client of the HTTP API. It moves on from a node that is dead or silent, and never takes a
 * broken transfer for a whole answer.
 */
@NullMarked
package org.seqshard.tools.client;

import org.jspecify.annotations.NullMarked;
