# Items before `*`, over a join with USING, shift and lose columns

**State:** fixed
**Test:** `StarsTest.starGivesEachColumnUnderItsOwnName`, `StarsTest.generatedStarsAgreeWithPostgres`

**Found by.** An independent model-run tester of the clients, who compared answers with PostgreSQL's. 0.2.0 has the bug too.

**How it showed.** `SELECT b.peaks, * FROM a LEFT JOIN b USING (sample)` gave the genes under the name `peaks`, and a column less. With other types such a query failed. After a comma, the shared column came before all others.

**Cause.** Calcite reorders a star's columns by their places in the whole select list, and guesses where in that list the star begins.

**Fix.** `Stars` writes every star out before Calcite sees the list. A shared column is made by the same code as its bare name, which now gives a double for an integer joined with a double, as the star always did. `GROUP BY 2` counts a star's columns, and `ORDER BY` finds a shared column beside a `t.*` that lacks it.

**Tries and wrong guesses.** Writing the stars out first of all is simpler, but `GROUP BY` and `QUALIFY` would then take a star's names for aliases, and pick one of two columns where they should refuse. So it is done early only for a `GROUP BY` with numbers. The first form failed for a `LATERAL` subquery without a name, as a bare shared column beside one already did.

**Result.** The tester's script exits with 1 before and 0 after. Without the fix, 14 of the test's first 16 cases failed, as did the generated queries. With it, a thousand generated queries agree with PostgreSQL or get a refusal that the manual lists.
