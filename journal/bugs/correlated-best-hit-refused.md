# The best hit of an exact search is refused as a test of `mismatches`

**State:** fixed
**Test:** `StandardMeaningTest.subQueryTakesTheBestHit`

**Found by.** An independent model-run tester of the fixes, on a real node.

**How it showed.** A correlated subquery with `ORDER BY mismatches LIMIT 1` and no bound was refused. 0.2.0 answered, as it does without the correlation.

**Cause.** The planner makes a `row_number` of such a `LIMIT`, and the fix of `kb14-unbounded-mismatches.md` took every window's order for a test.

**Fix.** Only a window whose value tells whether its keys differ counts, such as a rank. `row_number`, `lag`, `first_value` and `string_agg` just put rows in order, as `ORDER BY` does.

**Tried and dropped.** A call of its own for the planner's `LIMIT`. It left `QUALIFY row_number() OVER (ORDER BY mismatches) = 1` refused, which means the same and which 0.2.0 answered.

**Result.** A script on a real node held 3 of 3 checks on 0.2.0, 1 before the fix, and 3 after it. Three of the test's four cases fail without the fix.

**Left.** The tester also named `mismatches = (SELECT min(mismatches) …)`. Of over 20 such queries, each was answered or refused just as by 0.2.0.
