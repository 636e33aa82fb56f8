# `OFFSET` over a subquery with `LIMIT` gives rows that the subquery does not have

**State:** fixed
**Test:** `StandardMeaningTest.innerOrderAndLimitHold`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `SELECT * FROM (… LIMIT 5) OFFSET 3` gave five rows.

**Cause.** As the tester guessed: `RelBuilder.sortLimit` merges the two into `LIMIT 5 OFFSET 3` when columns are trimmed.

**Fix.** `PushProjection` rebuilds a lone `OFFSET` itself. The other merges of that method were read, and are sound.

**Beside it.** `(SELECT … LIMIT 3) OFFSET 2` could not be planned, and now is.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All cases of the test fail on the old code.
