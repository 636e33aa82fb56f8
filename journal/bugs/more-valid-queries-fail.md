# More valid queries fail

**State:** partly fixed
**Test:** `StandardMeaningTest.validQueryIsPlanned`, `RefusalTest.mistakeIsExplained`

**Found by.** An independent model-run tester of the clients, who compared with PostgreSQL. Each got a 400, as in 0.2.0.

| query | cause | now |
| --- | --- | --- |
| `samples a NATURAL JOIN samples b` | Calcite's code for a key of over six columns takes no list or map | those are compared pair by pair |
| `(WITH … SELECT 1) UNION SELECT 'a'`, found while fixing | the `WITH` kept its old type | answered |
| `GROUP BY score > 2 HAVING score > 2` | only one copy of the key had its cast when they were compared | answered |
| `FROM ((SELECT …) UNION (SELECT …) ORDER BY 1)` | Calcite's parser | refused, saying to put `SELECT * FROM` before it |
| an outer column whose table has the alias of an inner one | Calcite names the column's table, and then finds the inner one | refused, saying to choose another alias |

The cases of the first three failed without the fix. Two more, `GROUP BY 1` beside a star and the name of a subquery's column, were mended with the stars; `StarsTest` has them.

**Left.** The last two are valid SQL. The manual lists them as refused.
