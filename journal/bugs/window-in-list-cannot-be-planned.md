# A window's value cannot be sought in a list

**State:** fixed
**Test:** `StandardMeaningTest.windowIsSoughtInAList`

**Found by.** An independent model-run tester of the fixes, on a real node.

**How it showed.** `QUALIFY rank() OVER (…) IN (1, 2)` failed with a `ClassCastException`, also in 0.2.0.

**Cause.** Calcite splits a projection around its windows, and moved the list's slot into a column below them.

**Fix.** Each list gets its slot's number as a literal before that split.

**Result.** A script on a real node failed before the fix and held after it. The three cases that the test then had fail without it.
