# A correlated subquery in `HAVING` cannot be planned unless it is the first

**State:** fixed
**Test:** `StandardMeaningTest.laterSubQueryOfHavingReadsAKey`

**Found by.** An independent model-run tester of the fixes, on real nodes.

**How it showed.** `SELECT sample FROM regions r GROUP BY sample HAVING (SELECT … WHERE x.sample = r.sample) >= ALL (SELECT …)` got a 400, "This query cannot be planned", as in 0.2.0. So did such a subquery before `IN`, or after a subquery that reads no key. No wrong answer was seen.

**Cause.** Calcite's `createAggImpl` declares the outer row only for the first subquery of a `HAVING`, and an `IN` or `ALL` counts before its operand. It takes any other use of that row for the select list's, and casts the top operator to a projection. There is none if the select list is just the groups' columns.

**Fix.** Where a `HAVING` has a subquery, `Converter.convertAgg` gives Calcite one more column, which forces the projection, and then drops it. Queries that worked keep their plans.

**Result.** Of 1,500 generated queries with subqueries in `HAVING`, over a third failed in this way. Now none does, and all answers are PostgreSQL's. Two with very many subqueries fail as before, since their compiled row has too many columns.

**A wrong guess.** The bug was first left open, in the belief that a forced projection would change the plan of every grouped query.
