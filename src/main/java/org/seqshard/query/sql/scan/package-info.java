/**
 * The leaves of a plan, with holes for values, and their filling into scans that an engine takes.
 */
@NullMarked
package org.seqshard.query.sql.scan;

import org.jspecify.annotations.NullMarked;
