# `INTERSECT` and `coalesce` escape the checks on comparisons

**State:** fixed
**Test:** `RefusalTest.mistakeIsExplained`, `StandardMeaningTest.mixedValuesAreNotSorted`, `StandardMeaningTest.mixedValuesAreListedAndCast`

**Found by.** An independent model-run tester of the clients, on a real node.

**How it showed.** `INTERSECT` compared `61` with `61.0` as text, and tested `mismatches` of an exact search. `max(coalesce(attributes['age'], 0))` was the highest text.

**Cause.** Calcite makes text of both, and the checks looked only at comparisons.

**Fix.** `INTERSECT`, `EXCEPT`, `greatest` and `least` refuse text beside a number. `min`, `max` and `ORDER BY` refuse a `CASE` or `coalesce` that mixes them. `INTERSECT` and `EXCEPT` test `mismatches`, unless every side has that column.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Six cases fail without the fix.

**Second fix.** The first saw only a `CASE` that stood right in `min`, `max` or `ORDER BY`. `MixedValues` now follows a value through subqueries, `WITH`, `UNION`, `USING` and windows, to the cast that Calcite added. It refuses every use of its order: also a window's, that of `string_agg`, `greatest`, `least`, `<` and `BETWEEN`. A cast ends the trail, so `::text` asks for the order of text. 23 cases failed without it. Its first version missed the column that `*` makes of `USING`, and `VALUES` under `UNION`.

**Tried and dropped.** Refusing every mix, as PostgreSQL does, would end listings such as `coalesce(score, 'NA')`, which are right. Sorting by value cannot mend `coalesce(attributes['age'], 0)`, whose numbers are text already.

**Cost.** `SELECT bases … UNION SELECT 'all' ORDER BY 1` is refused, also where all its numbers have the same length and 0.2.0 sorted them rightly.
