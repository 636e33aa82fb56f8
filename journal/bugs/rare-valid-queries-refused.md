# Three rare valid queries are refused

**State:** open

**Test:** expected to fail: `StandardMeaningTest.subQueryReadsAColumnOfItsOuterUsing`

An independent model-run tester of the fixes found them. Each gets a 400, and none a wrong answer. No fix was tried.

| query | likely cause | write instead |
| --- | --- | --- |
| a `RIGHT JOIN` to an `INTERSECT` or `EXCEPT` of a literal list and a column that may be NULL. 0.2.0 answers it. | A condition drawn from the literals crosses the join with the wrong nullability. | the mirrored `LEFT JOIN` |
| a subquery that reads a `USING` column of its outer query | Calcite merges such a column only in its own query. | the table's name before it |
| a join `ON '' IN ('D')` of an `INTERSECT` of lists: "cannot translate call $in". It has no test yet. | not traced | |
