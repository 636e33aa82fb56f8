/** The JSON bodies of the HTTP API that both a node and its clients speak. */
@NullMarked
package org.seqshard.common.api;

import org.jspecify.annotations.NullMarked;
