# A column of `USING` is hidden by an alias, or cannot be read

**State:** fixed
**Test:** `StandardMeaningTest.usingTakesTheRightColumn`

**Found by.** An independent model-run tester of the clients, on a real node.

**How it showed.** With `USING (sample)` and an output called `sample`, `HAVING count(DISTINCT sample) > 1` and a window in `QUALIFY` read the output. `SELECT * … ORDER BY upper(sample)` was refused, and a `FULL JOIN` of an integer with a double gave 500.

**Cause.** Three gaps in how the shared column gets its table's name. `Aliases` did not know such a column, `ORDER BY` was skipped under a star, and the `coalesce` of a `FULL JOIN` missed the rewrite that gives it its type.

**Fix.** `Aliases` asks `SharedColumns`, which skips only a key that is a bare name, and rewrites its `coalesce` as any other.

**Result.** The tester's two scripts exited with 1 before the fix and with 0 after it. Six cases fail without the fix.
