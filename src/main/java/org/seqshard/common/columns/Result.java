package org.seqshard.common.columns;

import java.util.List;

/** The answer to a query. Whoever takes it closes the rows. */
public record Result(List<Heading> headings, RowSource rows) {}
