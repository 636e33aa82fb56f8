# A cast that must fail passes `IS NOT NULL`, and is counted

**State:** partly fixed
**Test:** `RefusalTest.mistakeIsExplained`, `StandardMeaningTest.nullTestOfAnAliasLeavesItsCastAlone`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `WHERE chrom::int IS NOT NULL` kept every row of `chr1`, and `count(chrom::int)` counted them.

**Cause.** The cast of a column that cannot be NULL cannot be NULL either, so Calcite answered the test without making it.

**Fix.** A cast that can fail is typed as nullable where it is the operand of `IS NULL`, `IS NOT NULL` or `count`.

**A regression of the first try.** It retyped the cast in place. An alias in `HAVING` or `QUALIFY` stands for the select list's own node, so `count(*)::int AS n … HAVING coalesce(n, 0) > 1` could not be planned, and an outer `lag` refused its default. An independent model-run tester of the fixes found it before any release. The test now gets a copy of the cast.

**Dropped on paper.** Typing every such cast as nullable would have refused `RANGE` frames and `lag` defaults that work today.

**Left.** Other values whose test is decided by their type are still not worked out, as in 0.2.0: a division under `IS NULL`, `x::int = x::int`, or a cast that a subquery selects and its reader only tests for NULL. SQL allows that, but PostgreSQL fails. `RefusalTest.castThatASubQuerySelectsIsMadeForANullTest` is expected to fail.
