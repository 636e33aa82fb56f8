# More valid queries fail

**State:** fixed
**Test:** `StandardMeaningTest.validQueryIsPlanned`, `StandardMeaningTest.queryThatStartsWithAParenthesisTakesOrderAndLimit`, `StandardMeaningTest.innerTableHidesNoOuterColumn`, `StandardMeaningTest.nameThatIsRepeatedForOneValueIsNotAmbiguous`, `RefusalTest.mistakeIsExplained`

**Found by.** An independent model-run tester of the clients, who compared with PostgreSQL. Each got a 400, as in 0.2.0.

| query | cause | now |
| --- | --- | --- |
| `samples a NATURAL JOIN samples b` | Calcite's code for a key of over six columns takes no list or map | those are compared pair by pair |
| `(WITH … SELECT 1) UNION SELECT 'a'`, found while fixing | the `WITH` kept its old type | answered |
| `GROUP BY score > 2 HAVING score > 2` | only one copy of the key had its cast when they were compared | answered |
| `FROM ((SELECT …) UNION (SELECT …) ORDER BY 1)` | Calcite's parser | where the parser stops there, `SELECT * FROM (…)` is put around the query |
| an outer column whose table has the alias of an inner one | Calcite names the column's table, and then finds the inner one | after such an error, `InnerNames` renames the inner table |
| `SELECT *, bases FROM samples ORDER BY bases` | Calcite counts the items of that name | answered if they are all one value |
| `sum((score > 2)::int)` | Calcite has no such cast | 1 or 0 |
| `var_pop(DISTINCT x)` under `GROUP BY a, ROLLUP(b)`, a 500 | typed as never NULL, though `DISTINCT` makes empty groups | typed as nullable |
| `GROUP BY a \|\| 'x', ROLLUP(a)` | validation and conversion differ on whether the first key can be NULL | the column is cast |
| `lead(length(sample), 1, nullif(bases, 0))`, a 500 | the value and the default keep their own types | both are cast to the wider one |

The cases of the first three failed without the fix. Two more, `GROUP BY 1` beside a star and the name of a subquery's column, were mended with the stars; `StarsTest` has them.

The last seven were mended later; four of them came from another independent model-run tester. Each failed without its fix. The mends of the parser and of the inner alias act only on a query that has already failed, so they change none that worked.

**Wrong guesses.** The first renaming missed the `ORDER BY` after a `WITH`, where `t.x` would then have read the outer table in silence; that was seen on reading it again. It also ran only for "not found in table". Generated queries showed that Calcite reports the same confusion as an ambiguous column.

**Cost.** Such a query is parsed twice when it is first planned.

**A regression.** An independent model-run tester of the fixes found that the added `SELECT *` hid the columns that a lone `SELECT` leaves out. In `LATERAL ((SELECT name FROM regions) ORDER BY chrom_start LIMIT 1)` the key then read the outer row, in silence. Such a `SELECT` now loses its parentheses instead.

**Left.** In a `FROM`, an `ORDER BY` directly after a parenthesis that has its own `ORDER BY` or `LIMIT` is a syntax error. The manual says so.
