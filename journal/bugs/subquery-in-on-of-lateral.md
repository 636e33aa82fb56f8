# A correlated subquery in the `ON` of a `LATERAL` or an `UNNEST` is refused

**State:** fixed
**Test:** `StandardMeaningTest.subQueryInTheOnOfALateralReadsBothSides`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `samples s JOIN LATERAL (…) x ON EXISTS (… s.sample …)` got "Unable to implement EnumerableCalc", as it does in 0.2.0.

**Cause.** Calcite makes a filter on the right side of such an `ON`. Its subqueries go on reading a row of both sides, which no operator declares.

**Fix.** `LateralOn` points each such column at the join's left row or at the filter's input.

**Result.** The test's three queries fail on the old code. For the generated queries see [the subquery before `IN`](subquery-before-in-not-rewritten.md).
