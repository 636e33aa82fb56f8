# Two regions' `attributes` are both equal and unequal

**State:** fixed
**Test:** `EqualAttributesTest.orderOfEntriesPlaysNoPart`

**Found by.** An independent model-run tester of SQL, on a real node.

**How it showed.** `ID=g1;biotype=x` and `biotype=x;ID=g1` were equal as a join's key and to `DISTINCT`, but `<>` found them too.

**Cause.** Calcite's code compares two maps entry by entry, in their files' order.

**Fix.** Comparisons use the text by which maps are sorted.

**The same mistake elsewhere.** A join on more than six keys, and `min` and `max`, on which `ANY` and `ALL` rest. With comparisons mended alone, `= ALL` was true for rows that differ, so `ExtremeMap` was added.
