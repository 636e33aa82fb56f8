# A `LATERAL` in a join in parentheses cannot read a table before them

**State:** partly fixed
**Test:** `RefusalTest.mistakeIsExplained`, `StandardMeaningTest.lateralInParenthesesReadsAnOuterColumnThatNoEarlierTableHas`

**Found by.** An independent model-run tester, as a lead. The model that followed it found the wrong answer, by comparing with PostgreSQL.

**How it showed.** `samples s JOIN (samples t CROSS JOIN LATERAL (SELECT s.bases) x) ON …` is refused with `No table in FROM is called "s"`. In a subquery whose outer query had the same name, the outer column was read instead, which gave a wrong answer.

**Cause.** Calcite shows a `LATERAL` or an `UNNEST` only the tables of its innermost join.

**Fix.** `NestedLateral` refuses an outer column whose name, as typed, means one of the hidden tables. Of 648 combinations of joins and names, 84 gave wrong answers and now none does.

**Left.** The query is valid, and still refused. `StandardMeaningTest.lateralInParenthesesReadsAnEarlierTable` is expected to fail. Without the parentheses it runs, as `StandardMeaningTest.lateralWithoutParenthesesReadsAnEarlierTable` shows.

**Dropped on paper.** Taking the parentheses away is right only for inner joins, and changes what the names in their `ON` mean. Showing Calcite the hidden tables would shift the columns of the row that it correlates by.
