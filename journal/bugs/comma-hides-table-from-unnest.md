# A `RIGHT`, `FULL` or `NATURAL` join after a comma hides a table from `UNNEST`

**State:** fixed
**Test:** `StandardMeaningTest.commaHidesNoTable`

**Found by.** An independent model-run tester of the fixes, on a real node.

**How it showed.** `FROM samples s, UNNEST(s.tags) t(tag) RIGHT JOIN …` said that no table is called `s`. With the list's table after the comma, planning failed with a `NullPointerException`.

**Cause.** The fix of `comma-before-outer-join.md` nests the join to the right of the comma, where Calcite resolves no lateral name.

**Fix.** Such a join stays as it was parsed. `JoinAfterComma` then makes it anew for each row before the comma, which is its meaning in SQL. If its `ON` reads a table before the comma, which SQL forbids, it keeps the meaning that it had in 0.2.0.

**Result.** A script on a real node held 3 of 3 checks on 0.2.0, none before the fix, and 3 after it. The test's nine cases fail without the fix. The generator for PostgreSQL now makes such joins.

**Cost.** If the table before the comma has a list or a map, the join runs for each of its rows.

**Left.** After an `UNNEST`, a `NATURAL` join is refused if a table before the comma has one of its columns.
