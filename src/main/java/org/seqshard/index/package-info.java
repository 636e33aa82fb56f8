/** What a node stores of a range, and how it is searched. Knows nothing of networks. */
@NullMarked
package org.seqshard.index;

import org.jspecify.annotations.NullMarked;
