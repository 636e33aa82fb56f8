/**
 * How a query learns the newest version without a call. Each voter shows an epoch only a fixed
 * delay after learning of it, so it can say what it will show until then. A node reads the epoch
 * that a majority shows at that moment. Majorities meet and no voter goes back, so no read does.
 */
@NullMarked
package org.seqshard.cluster.catalog.lease;

import org.jspecify.annotations.NullMarked;
