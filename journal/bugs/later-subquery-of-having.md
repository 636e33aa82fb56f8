# A correlated subquery in `HAVING` cannot be planned unless it is the first

**State:** open
**Test:** `StandardMeaningTest.laterSubQueryOfHavingReadsAKey` is expected to fail

**Found by.** An independent model-run tester of the fixes, on real nodes.

**How it showed.** `SELECT sample FROM regions r GROUP BY sample HAVING (SELECT … WHERE x.sample = r.sample) >= ALL (SELECT …)` gets a 400, "This query cannot be planned", as in 0.2.0. So does such a subquery before `IN`, or after a subquery that reads no key. No wrong answer was seen.

**Cause.** Calcite's `createAggImpl` declares the outer row only for the first subquery of a `HAVING`, and an `IN` or `ALL` counts before its operand. It takes any other use of that row for the select list's, and casts the top operator to a projection. There is none if the select list is just the groups' columns. This comes from the stack trace and the cases, not from a debugger.

**Not tried.** Forcing a projection there would change the plan of every grouped query, for a rare refusal.

**What to write.** Put the groups in a `WITH`, and test them in `WHERE`. `StandardMeaningTest.subQueryBeforeAllReadsAKeyOfGroupsInAWith` shows it.
