/** What SQL is accepted and what it means: from the text of a shape to checked operators. */
@NullMarked
package org.seqshard.query.sql.language;

import org.jspecify.annotations.NullMarked;
