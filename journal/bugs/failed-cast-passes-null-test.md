# A cast that must fail passes `IS NOT NULL`, and is counted

**State:** fixed
**Test:** `RefusalTest.mistakeIsExplained`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `WHERE chrom::int IS NOT NULL` kept every row of `chr1`, and `count(chrom::int)` counted them.

**Cause.** The cast of a column that cannot be NULL cannot be NULL either, so Calcite answered the test without making it.

**Fix.** A cast that can fail is typed as nullable where it is the operand of `IS NULL`, `IS NOT NULL` or `count`.

**Dropped on paper.** Typing every such cast as nullable would have refused `RANGE` frames and `lag` defaults that work today.

**Not changed.** Other values whose result is known from their type are still not worked out, as SQL allows: a division under `IS NULL`, `x::int = x::int`, or a cast that a subquery selects and its reader only tests for NULL. PostgreSQL fails on the first two.
