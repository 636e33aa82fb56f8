# `FROM a, b RIGHT JOIN c` joins `a` and `b` first

**State:** fixed
**Test:** `StandardMeaningTest.operatorsBindAsInPostgres`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** A row that only `c` had came once, and not once for each row of `a`.

**Cause.** Calcite's parser chains commas and joins from left to right.

**Fix.** `Precedence` moves a `RIGHT` or `FULL` join behind the last comma. Other joins give the same rows either way, and stay, since their `ON` may name a table before the comma today.

**The same mistake elsewhere.** `NATURAL JOIN` took its columns from before the comma. `||` bound as tightly as `*`.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All cases of the test fail on the old code.

**Cost.** The `ON` of such a join can no longer name a table before the comma.
