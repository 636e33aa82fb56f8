# A name is taken for a farther column, and a valid query is refused

**State:** fixed

**Test:** `StandardMeaningTest.nameMeansTheNearestThatHasIt`

An independent model-run tester of the clients found two cases beside PostgreSQL. Both were errors.

| query | cause | fix |
| --- | --- | --- |
| In a subquery, `GROUP BY` an alias that is also a column of the outer query: "not being grouped" | Calcite tries aliases only if no scope has the name, the outer ones included. | Such a key becomes the number of its item. An alias of an aggregate or a window is left as it was, since queries that group by the outer column work today. |
| `FROM a, b JOIN c ON name = …`, where `a` and `c` have `name`: "ambiguous" | Calcite binds the comma first, and we move it only where that matters. | An ambiguous name that a table before the comma has is one more reason to move it. |

**A first try** wrote the alias's value out, and so had to leave constants and subqueries alone. We took those for harmless. An independent model-run tester of the fix showed wrong rows for both, as before it.

Seven cases of the test failed before the fixes.
