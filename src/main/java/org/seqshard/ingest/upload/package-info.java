/** Takes the files that clients send, and stages them until a commit uses them. */
@NullMarked
package org.seqshard.ingest.upload;

import org.jspecify.annotations.NullMarked;
