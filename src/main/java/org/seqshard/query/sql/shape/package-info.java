/**
 * Splits SQL text into a shape, which decides the plan, and the values that vary between queries.
 */
@NullMarked
package org.seqshard.query.sql.shape;

import org.jspecify.annotations.NullMarked;
