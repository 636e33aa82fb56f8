# A `HAVING` with no key and no aggregate cannot be planned

**State:** fixed
**Test:** `StandardMeaningTest.havingNeedsNoKeyOrAggregate`

**Found by.** The model that fixed `later-subquery-of-having`, comparing generated queries with PostgreSQL.

**How it showed.** `SELECT 1 FROM regions HAVING EXISTS (…)` got "This query cannot be planned". The reference answered it.

**Cause.** Its one group has no columns. `PushAggregate` rebuilt it with Calcite's builder, which gives such a row a column.

**Fix.** The converter gives such a group a count that nothing reads.

**A first try** only kept the group from the scan. It then broke an assertion where Calcite trims unused columns.
