# A subquery before `IN`, `ANY` or `ALL` is passed over by every rewrite

**State:** fixed
**Test:** `StandardMeaningTest.valueBeforeInMayHoldASubQuery`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `(SELECT …) NOT IN (SELECT …)` gave wrong rows if the first subquery read `UNNEST` of the outer row or had a `ROLLUP`. Most other forms were refused with a Java exception's name, though 0.2.0 answers them.

**Cause.** `Rewrite.everywhere` went into the query after `IN`, but not into the value before it. The generated queries never have a subquery there.

**Fix.** It visits both. The other walks over subqueries did so already.

**Result.** The test's four queries fail on the old code. 400 generated queries with subqueries in this place or in a `LATERAL`'s `ON` were set beside PostgreSQL 15: 399 agree, and one gets a refusal that the manual lists.
