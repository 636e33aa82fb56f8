# A correlated subquery that selects a cast is refused over many outer rows

**State:** partly fixed

**Test:** `PlannerTest.subQueryThatCanFailHoldsNoOuterRows`, `PlannerTest.conditionThatFailsForARowThatCountsIsAnError`, `PostgresAgreesTest.noAnswerRestsOnAFailure`

An independent model-run tester of the fixes found it; 0.2.0 answers in a second. `SELECT name, (SELECT max(score::int) FROM regions b WHERE b.sample = a.sample AND b.name = a.name AND b.score > 998) FROM regions a LIMIT 3` got `TOO_LARGE` with 2 million regions, and passed with 1 million or without the cast.

**Cause.** So that the cast fails only for rows that count, `KeyedSubQuery` held the distinct keys of all outer rows on one node.

**Fix.** `FailingSubQuery` splits such a subquery into one that passes over failures, and one that gives the first failure for each key. Both are plain joins, and an outer row that finds a failure raises it. The five cases of the first test failed without it.

**Wrong guesses.** The first version raised with `IS NULL` around the call, which Calcite's generated code leaves out, so errors were lost; the second test caught that. Dropping the rows that fail was only thought through: a join would then narrow the outer rows by the rest, and lose the error too. Since a mistake here turns an error into a wrong answer, the third test has PostgreSQL put three different values in place of each failed division. If seqshard answers, all three must agree with it.

**Cost.** The subquery's own table is read once more for each value that can fail. So `PlannerTest.subQueryThatCanFailRunsOnceForRowsOfALimit` now expects three scans, where it expected two.

**Regressions.** An independent model-run tester of the fixes found the split too broad. Its search for failures saw rows that the subquery's own joins drop, raised for a `LATERAL` column that nothing reads, passed for a second reader of a search, and hid the motifs that a subquery names. A subquery is now split only if it has no join or set operation, gives one column or totals, and names no motifs, and only for values that read no motif or mismatches. The others go the former way. Seven cases in `StandardMeaningTest` failed before that.

**Left.** The outer rows' keys are still held for those others, for a cast of the rows of an inner `LIMIT`, and if the outer rows themselves depend on a further outer row. A `LATERAL` of several totals fails if one of them does, even one that nothing reads.

`PlannerTest.subQueryGroupsOnlyTheRowsThatFewOuterRowsAskFor` is expected to fail. A split subquery groups its whole table by its keys, so 20 outer rows over 1.2 million keys get `TOO_LARGE`. So it is in 0.2.0, and without the cast; the former way answered. A plan is made without the tables' sizes, so it cannot choose between the two.
