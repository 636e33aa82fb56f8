# `USING` takes the first of two columns of its name

**State:** fixed
**Test:** `StandardMeaningTest.usingTakesTheRightColumn`, `RefusalTest.mistakeIsExplained`

**Found by.** An independent model-run tester of the clients, on a real node.

**How it showed.** `FROM samples n, samples t JOIN regions r USING (sample)` gave the regions of `n`.

**Cause.** Only `RIGHT`, `FULL` and `NATURAL` joins were bound more tightly than a comma, and Calcite takes the first column of a name.

**Fix.** The validator refuses a column that one side has twice. The query is then read again with `USING` bound more tightly than its commas, so queries without the doubt keep their plans. Two columns count as one if an inner or `LEFT` join's `ON` equates them, also by comparing loci.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Four cases fail without the fix.

**Cost.** After a `CROSS JOIN` whose two columns only `WHERE` equates, `USING` is refused, as in PostgreSQL.
