# `USING (sample)` is refused after a join that does make the samples equal

**State:** open

**Test:** expected to fail: `StandardMeaningTest.usingFollowsAJoinThatMakesTheSamplesEqual`

An independent model-run tester of the fixes found it; 0.2.0 answers rightly. It shows after `USING (locus)`, `ON distance(…) < 100` and an `OR` of `inside`. The error says to write `ON`.

**Cause.** [The fix of `USING` after a comma](comma-before-using.md) refuses a column that two tables on one side may differ in. `SharedColumns` does not know that these three joins tie the samples. No fix was tried.
