# A correlated subquery that selects a cast is refused over many outer rows

**State:** fixed

**Test:** `PlannerTest.subQueryThatCanFailHoldsNoOuterRows`, `PlannerTest.conditionThatFailsForARowThatCountsIsAnError`, `PostgresAgreesTest.noAnswerRestsOnAFailure`

An independent model-run tester of the fixes found it; 0.2.0 answers in a second. `SELECT name, (SELECT max(score::int) FROM regions b WHERE b.sample = a.sample AND b.name = a.name AND b.score > 998) FROM regions a LIMIT 3` got `TOO_LARGE` with 2 million regions, and passed with 1 million or without the cast.

**Cause.** So that the cast fails only for rows that count, `KeyedSubQuery` held the distinct keys of all outer rows on one node.

**Fix.** `FailingSubQuery` splits such a subquery into one that passes over failures, and one that gives the first failure for each key. Both are plain joins, and an outer row that finds a failure raises it. The five cases of the first test failed without it.

**Wrong guesses.** The first version raised with `IS NULL` around the call, which Calcite's generated code leaves out, so errors were lost; the second test caught that. Dropping the rows that fail was only thought through: a join would then narrow the outer rows by the rest, and lose the error too. Since a mistake here turns an error into a wrong answer, the third test has PostgreSQL put three different values in place of each failed division. If seqshard answers, all three must agree with it.

**Cost.** The subquery's own table is read once more for each value that can fail. So `PlannerTest.subQueryThatCanFailRunsOnceForRowsOfALimit` now expects three scans, where it expected two.

**Left.** The outer rows' keys are still held if the cast is of the rows of an inner `LIMIT`, since two readings might choose different ones, or if the outer rows themselves depend on a further outer row.
