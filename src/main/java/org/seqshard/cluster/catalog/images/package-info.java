/** How an image of any size gets from one node to another: in pages, each with its own deadline. */
@NullMarked
package org.seqshard.cluster.catalog.images;

import org.jspecify.annotations.NullMarked;
