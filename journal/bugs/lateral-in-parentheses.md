# A `LATERAL` in a join in parentheses cannot read a table before them

**State:** partly fixed
**Test:** `RefusalTest.mistakeIsExplained`, `StandardMeaningTest.lateralInParenthesesReadsAnOuterColumnThatNoEarlierTableHas`

**Found by.** An independent model-run tester, as a lead. The model that followed it found the wrong answer, by comparing with PostgreSQL.

**How it showed.** `samples s JOIN (samples t CROSS JOIN LATERAL (SELECT s.bases) x) ON …` is refused with `No table in FROM is called "s"`. In a subquery whose outer query had the same name, the outer column was read instead, which gave a wrong answer.

**Cause.** Calcite shows a `LATERAL` or an `UNNEST` only the tables of its innermost join.

**Fix.** `NestedLateral` refuses an outer column whose name, as typed, means one of the hidden tables. Of 648 combinations of joins and names, 84 gave wrong answers and now none does.

**Its own join too.** An independent model-run tester of that fix found that a column of the join's own tables could be misread as well: `r.chrom` gave `chrom_start`. From the cases, Calcite takes the table's number within the parentheses for its number in the whole `FROM`. `NestedLateral.checkPlace` now refuses the column unless Calcite has landed on its true place. Our first try refused them all, but 0.2.0 answers half of 36 such queries rightly, since their tables begin alike.

If the other table has no column of that name, the query gets "cannot be planned" with a `NullPointerException`. `StandardMeaningTest.lateralInParenthesesReadsItsOwnJoin` is expected to fail.

**Left.** The query is valid, and still refused. `StandardMeaningTest.lateralInParenthesesReadsAnEarlierTable` is expected to fail. Without the parentheses it runs, as `StandardMeaningTest.lateralWithoutParenthesesReadsAnEarlierTable` shows.

**Dropped on paper.** Taking the parentheses away is right only for inner joins, and changes what the names in their `ON` mean. Showing Calcite the hidden tables would shift the columns of the row that it correlates by.
