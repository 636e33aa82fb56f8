# In a subquery, an `ON` after a comma takes the comma's table for the outer one

**State:** fixed

**Test:** `OnAfterCommaTest`

An independent model-run tester of the fixes found it, in 0.2.0 too. In `(SELECT … FROM regions r, a JOIN b ON sample = k) FROM samples o`, SQL means `o.sample`, since an `ON` sees only its own join. We read `r.sample`, and counted wrongly.

**Cause.** Calcite joins from left to right, so the `ON` sees the tables before the comma. We had [kept that](comma-before-outer-join.md), taking it for a harmless extension. It is not if an outer query has the name too.

**Fix.** If an `ON` has such a name, the query is read again with its joins behind their commas, as SQL has them. Where they cannot be moved, because of a `LATERAL` or because the two tables have one alias, it is refused as ambiguous. Three cases of the test failed before.

**Not chosen.** Always moving the joins would change the plans of queries that work, and end the extension, which programs may use.
