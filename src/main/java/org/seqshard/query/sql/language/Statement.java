package org.seqshard.query.sql.language;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.seqshard.common.columns.Heading;

/**
 * A valid query as operators, just as it was written. Slots are Calcite's dynamic parameters.
 *
 * @param selects each SELECT whole, since Calcite drops the select list of one under EXISTS
 */
public record Statement(
    boolean explain, RelNode operators, List<RelNode> selects, List<Heading> headings) {}
