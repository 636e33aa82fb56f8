# `position(x IN ('ACGT'))` is one too high

**State:** fixed
**Test:** `StandardMeaningTest.functionsHoldAtTheEdges`

**Found by.** An independent model-run tester of the clients, on a real node.

**How it showed.** `position('G' IN ('ACGT'))` gave 4.

**Cause.** The text was lifted as a list, and `position` searched the way in which Java prints that.

**Fix.** No list is lifted directly within `position`.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. The case fails without the fix.
