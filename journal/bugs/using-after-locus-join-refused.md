# `USING (sample)` is refused after a join that does make the samples equal

**State:** fixed

**Test:** `StandardMeaningTest.usingFollowsAJoinThatMakesTheSamplesEqual`, `RefusalTest.mistakeIsExplained`

An independent model-run tester of the fixes found it; 0.2.0 answers rightly. It showed after `USING (locus)`, `ON distance(…) < 100` and an `OR` of `inside`. The error said to write `ON`.

**Cause.** [The fix of `USING` after a comma](comma-before-using.md) refuses a column that two tables on one side may differ in. `SharedColumns` did not know that these three joins tie the samples.

**Fix.** `EqualColumns` knows them, any comparison of a distance, `overlap_length(…) > n`, rows and `IS NOT DISTINCT FROM`, in `ON` or in `WHERE`. Eleven of the test's first twelve cases failed without it; `IS TRUE` around a tie was added later, and its case failed when that change was taken out again.

**The opposite mistake.** Any `=` that read two loci counted as a tie, as did `distance(a.locus, 'gene') = distance(b.locus, 'gene')`. `USING` then took the first table's sample in silence. That is refused now.

**Left.** A tie that only a value or a third table shows, such as `overlap_length(…) >= 1` or `a.sample = 'x' AND b.sample = 'x'`, or a locus under another name, is still refused, with the advice to write `ON`. Plans are shared among queries that differ in such values. PostgreSQL refuses all of these joins.
