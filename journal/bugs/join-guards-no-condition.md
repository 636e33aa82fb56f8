# A condition that can fail is tried before the join that would guard it

**State:** partly fixed
**Test:** `StandardMeaningTest.joinGuardsACondition`, `StandardMeaningTest.countGuardsACondition`, `PlannerTest.conditionThatFailsForARowThatCountsIsAnError`

**Found by.** The model that fixed `tagged-spreads-over-join`, trying guarded queries by hand.

**How it showed.** `regions JOIN (VALUES 'g2') v(name) USING (name) WHERE 10 / chrom_start > 1` failed with "divides by zero" for a region that the join drops. The query got an error, never a wrong answer.

**Cause.** A condition on one table is moved down to that table. SQL allows this, and PostgreSQL is known to do the same.

**Fix.** `FailAfterJoins` runs after all other rewrites, so scans and joins stay as they were. The condition still drops rows on its table. A row for which it fails goes on with the values that it read, and the condition is tried again above the joins. That covers `IN (SELECT …)` and `NOT EXISTS`, which are joins too.

**Tried and dropped.** Two ways were only thought through. Holding the condition above the join makes joins hold rows that they drop today. A copy with `try_cast` hides a failed cast under `coalesce`.

**Result.** The five cases of the first test fail without the fix. A script on a real node failed before it and held after it.

**Cost.** A join holds a few more empty columns for each such condition.

**Left.** `countGuardsACondition` is expected to fail: a count in `HAVING` guards nothing. Nor is there a guard for a join's key, a condition on two tables, the optional side of an outer join, a subquery under `CASE` or the flanks of `sequence_at`. Each gives an error, never a wrong answer, and `CASE` or `try_cast` guards a plain cast or division anywhere.

An independent model-run tester of the fixes found two more that nothing guards, as in 0.2.0: a condition on `sample` alone, and one beside `UNNEST`.
