# A test of `mismatches` through a count is not refused

**State:** fixed
**Test:** `RefusalTest.mistakeIsExplained`

**Found by.** A model-run reading of the planner; an independent model-run tester of SQL showed it on a real node.

**How it showed.** `HAVING count(DISTINCT mismatches) > 1` without a bound gave no rows, since the search was exact. So did a test of a rank by mismatches.

**Cause.** `RefuseUnpushed` stopped at every count, and did not follow a window's order.

**Fix.** It follows `count(DISTINCT …)` and the order of windows and of `string_agg`, and takes `LIKE` and a cast to a boolean for tests. A plain `count(mismatches)` counts rows, and stays allowed.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Both new cases fail on the old code.

**Cost.** `QUALIFY row_number() OVER (ORDER BY mismatches) = 1` then needed a bound; `correlated-best-hit-refused.md` took that back.

**Left.** Counting the groups of a `GROUP BY mismatches` is not taken for a test.
