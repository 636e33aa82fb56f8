# In `HAVING`, an alias hides a column in `FILTER` and as a key of `ROLLUP`

**State:** fixed
**Test:** `StandardMeaningTest.aliasHidesNoColumn`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `coalesce(sample, 'all') AS sample … GROUP BY ROLLUP(sample) HAVING sample IS NULL` gave no row.

**Cause.** Calcite expands aliases everywhere but in plain keys and an aggregate's operands.

**Fix.** `Aliases` decides for `HAVING`, `QUALIFY` and `ORDER BY`: a name means the column in an aggregate, a `FILTER`, a window over rows, and any expression that is a key.

**The same mistake elsewhere.** `chrom_start / 10 AS chrom_start … HAVING chrom_start / 10 > 1` divided twice. `QUALIFY` was never checked against the groups, and read whichever column had the same place.

**Tries that failed.** Making every name in a window a column broke `sum(score) AS score … QUALIFY rank() OVER (ORDER BY score)`, which worked. Looking names up early swallowed the error of a mistyped table, which then showed as "An expression is too long". Both have tests.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All cases of the test fail on the old code.
