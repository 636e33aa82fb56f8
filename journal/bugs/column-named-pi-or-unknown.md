# A column named `pi` reads as 3.14159, and one named `unknown` as NULL

**State:** fixed
**Test:** `StandardMeaningTest.columnIsNotTakenForAConstant`

**Found by.** An independent model-run tester of the clients, who tried each of the parser's 722 keywords as a column's name.

**How it showed.** `SELECT pi FROM (SELECT count(*) AS pi …)` gave 3.14159 in silence, and `ORDER BY pi` did not sort. `unknown` read as NULL.

**Cause.** Calcite takes the first for a function without parentheses, after the allow-list has run. Its parser takes the second for a truth value.

**Fix.** `Operators` finds no such function, and `Desugar` makes a name of that literal. `IS UNKNOWN` is an operator, and stays. All four cases failed without it.

**Cost.** Where no column has the name, a bare `pi` or `unknown` is now an error, as in PostgreSQL. The manual never listed them.
