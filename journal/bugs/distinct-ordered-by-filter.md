# `DISTINCT` is refused with an `ORDER BY` that repeats a `FILTER` or a window

**State:** fixed
**Test:** `StandardMeaningTest.distinctIsOrderedByAnItemWithAnUnwrittenCast`

**Found by.** An independent model-run tester, as a lead.

**How it showed.** `SELECT DISTINCT count(*) FILTER (WHERE score > 1) … ORDER BY count(*) FILTER (WHERE score > 1)` got "Expression 'COUNT(*)' is not in the select clause". So did a window ordered by `score > 1`. With `chrom_start > 1` it worked.

**Cause.** Validation had cast the item's `1` to a double, but not yet the key's, so the two differed.

**Fix.** The key gets its casts before it is looked for among the items.

**A first try** missed windows: working out a window's type does not visit its `PARTITION BY` and `ORDER BY`.
