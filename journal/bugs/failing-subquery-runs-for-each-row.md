# A subquery with a cast scans once for each row of a `LIMIT`

**State:** fixed
**Test:** `PlannerTest.subQueryThatCanFailRunsOnceForRowsOfALimit`

**Found by.** The model that mended the planner, comparing the plans of some 440 queries with those of 0.2.0 on a real node.

**How it showed.** `(SELECT max(score::int) FROM regions r WHERE r.sample = m.sample)` over the rows of a `LIMIT` ran for each row. 0.2.0 ran it once.

**Cause.** Such a subquery is now given its outer values, so that it fails only for those. Rows that a `LIMIT` chooses could not be read a second time to list them.

**Fix.** `Decorrelate` stores those rows.

**Result.** The test fails without the fix.

**Cost.** The outer rows are held in memory, with the columns that are read.
