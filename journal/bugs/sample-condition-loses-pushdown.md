# A condition on the sample that could fail no longer narrows the scan

**State:** fixed
**Test:** `PlannerTest.conditionOnTheSampleNarrowsBothSidesOfAJoin`, `PlannerTest.conditionThatFailsForARowThatCountsIsAnError`

**Found by.** An independent model-run tester of the fixes, on a real node.

**How it showed.** `substr(sample, 2)::int < 3`, `sample || '_x' = …` and `lower(sample) LIKE …` read every sample, where 0.2.0 read only those that passed. Nor did they reach the other side of a join.

**Cause.** The fix of `tagged-spreads-over-join.md` let only a list of harmless calls be tried on rows that the query had not asked about.

**Fix.** `Harmless.copy` makes any other condition harmless: `$try` catches its failure, and the copy then keeps the row. For a scan's samples, a feed also tries the condition on the rows of those for which it fails, so an error is neither made up nor hidden.

**Result.** A script on a real node held 6 of 6 checks on 0.2.0, none before the fix, and 6 after it. The five cases of the first test fail without the fix.

**Cost.** Such a condition plans three feeds, not one. The third scans only if the condition fails for some sample.

**Left.** A PAM and a condition with `sequence_at` are not copied.
