# "Which sample has the highest total score?" often finds no row

**State:** fixed
**Test:** `RowOrderTest.sumsEqualTheReferenceToTheLastDigit`, `RowOrderTest.sumIsRoundedOnce`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `WHERE total = (SELECT max(total) FROM t)` over sums of scores found no row in 48 of 60 tries. A plain `sum(score)` gave ten values in 30 runs.

**Cause.** Calcite adds doubles in the order in which ranges reply, and a `WITH` is scanned once for each reader.

**Fix.** `ExactSum` keeps the sum exactly, in two doubles and, where those do not suffice, a decimal, and rounds once. It serves groups and windows. No shard sums doubles, so the protocol is unchanged.

**The same mistake elsewhere.** `PushCounts` multiplied a value by its rows' count, which rounds, so the cluster and the reference differed even in one order. It now passes both to `ExactSum.Weighted`. A sum of integers failed if its *running* total overflowed, which also depends on the order; only the whole sum is judged now.

**Dropped on paper.** A `BigDecimal` for each group, as `Variance` has, would have cut the groups that fit in memory to about a third.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All six cases of the tests fail on the old code.

**Cost.** A few more additions for each row; not timed. The last digits of sums and means change.

**Left.** A huge integer times its rows' count can still overflow in the cluster where terms of both signs cancel in the reference. That is an error, never a wrong number.
