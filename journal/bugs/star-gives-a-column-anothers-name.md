# `*` over a join gives one column the name of another

**State:** fixed
**Test:** `StarsTest.starGivesEachColumnUnderItsOwnName`, `StarsTest.generatedStarsAgreeWithPostgres`

**Found by.** An independent model-run tester of the clients, who compared answers with PostgreSQL's. 0.2.0 has the bug too.

**How it showed.** Two tables had `over_100`, and the second also `over_1000`. `SELECT *` called the second's `over_100` by the name `over_1000`, so a query or program that read this name got the wrong counts. A column without an alias had its function's name only in the answer, and not as a subquery's column.

**Cause.** Calcite appends 0, 1, … to a repeated name without looking at later columns. [The earlier fix](made-up-name-takes-a-given-one.md) renamed only the answer's columns, which by then were distinct.

**Fix.** One rule, `DistinctNames`, names the columns of every select and of the answer. A star also reads a subquery that wrote a name twice, which was refused; that name itself stays ambiguous.

**Cost.** A star's repeats were `sample0` and are `sample_2`, which is what the manual has always said. `SELECT * FROM (SELECT count(*) …)` gives `count` in place of `column1`.

**Left.** A `WITH` table that writes one name twice is refused, as the manual now says. PostgreSQL refuses only a use of that name.

**Result.** The tester's script exits with 1 before and 0 after. The test failed without the fix.
