/** Compiles what the scans leave to Calcite, and runs it within a memory budget. */
@NullMarked
package org.seqshard.query.sql.run;

import org.jspecify.annotations.NullMarked;
