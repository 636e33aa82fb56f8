/**
 * Measures a cluster of synthetic samples through its HTTP interface, and checks the answers. The
 * load is open-loop: each request is timed from when it was due, so a stall counts against every
 * request that it held up.
 */
@NullMarked
package org.seqshard.tools.bench;

import org.jspecify.annotations.NullMarked;
