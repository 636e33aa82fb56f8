# A correlated subquery that selects a cast is refused over many outer rows

**State:** fixed

**Test:** `PlannerTest.subQueryThatCanFailHoldsNoOuterRows`, `PlannerTest.subQueryGroupsOnlyTheRowsThatFewOuterRowsAskFor`, `PlannerTest.conditionThatFailsForARowThatCountsIsAnError`, `PostgresAgreesTest.noAnswerRestsOnAFailure`

An independent model-run tester of the fixes found it; 0.2.0 answers in a second. `SELECT name, (SELECT max(score::int) FROM regions b WHERE b.sample = a.sample AND b.name = a.name AND b.score > 998) FROM regions a LIMIT 3` got `TOO_LARGE` with 2 million regions, and passed with 1 million or without the cast.

**Cause.** So that the cast fails only for rows that count, `KeyedSubQuery` held the distinct keys of all outer rows on one node.

**Fix.** `FailingSubQuery` splits such a subquery into one that passes over failures, and one that gives the first failure for each key. Both are plain joins, and an outer row that finds a failure raises it. The five cases of the first test failed without it.

**Wrong guesses.** The first version raised with `IS NULL` around the call, which Calcite's generated code leaves out, so errors were lost; the second test caught that. Dropping the rows that fail was only thought through: a join would then narrow the outer rows by the rest, and lose the error too. Since a mistake here turns an error into a wrong answer, the third test has PostgreSQL put three different values in place of each failed division. If seqshard answers, all three must agree with it.

**Cost.** The subquery's own table is read once more for each value that can fail. So `PlannerTest.subQueryThatCanFailRunsOnceForRowsOfALimit` now expects three scans, where it expected two.

**Regressions.** An independent model-run tester of the fixes found the split too broad. Its search for failures saw rows that the subquery's own joins drop, raised for a `LATERAL` column that nothing reads, passed for a second reader of a search, and hid the motifs that a subquery names. A subquery is now split only if it has no join or set operation, gives one column or totals, and names no motifs, and only for values that read no motif or mismatches. The others go the former way. Seven cases in `StandardMeaningTest` failed before that.

**Second fix.** The split moved the limit: a split subquery groups its whole table by its keys, so 20 outer rows over 1.2 million keys got `TOO_LARGE`, as they do in 0.2.0 and without the cast. Subqueries that are not split still held the outer rows' keys. A plan is made without the tables' sizes, so it cannot choose. Now `SecondTry` runs the query again with the other choice of `SubQueryKeys`, if it gets `TOO_LARGE` before its first row. A query that fits runs as before. Four cases with few outer rows and two with many failed without it.

**Tried and dropped.** A filter on the subquery's rows by the outer keys, used only if those are few, was only thought through. It would read the outer rows twice in every query.

**Checked.** Generated queries seldom run out of memory, so builds that always make each other choice were compared with PostgreSQL; [the planner's journal](../planner.md) has the counts.

**Cost.** A query that fits in no way takes two or three tries to say so.

**Left.** If both sides have too many keys, or a row has already been sent, the query is refused, as the manual's limit on memory says. The try with all keys fails if a value fails for any of them. A `LATERAL` of several totals fails if one of them does, even one that nothing reads.
