/** Opens any input as lines of text, and says with file and line what is wrong with it. */
@NullMarked
package org.seqshard.formats.text;

import org.jspecify.annotations.NullMarked;
