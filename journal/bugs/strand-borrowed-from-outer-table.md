# `'same'` borrows the strand of another table

**State:** fixed
**Test:** `RefusalTest.mistakeIsExplained`

**Found by.** An independent model-run tester of the clients, on a real node.

**How it showed.** `inside(m.locus, locus, 'same')` over a subquery without `strand` compared the hit's strand with itself.

**Cause.** The bare `strand` that is put beside a bare `locus` was looked up by itself.

**Fix.** The validator refuses a locus whose own table has no `strand`.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Both cases fail without the fix.
