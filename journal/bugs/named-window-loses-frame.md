# A frame that is added to a named window is dropped

**State:** fixed
**Test:** `StandardMeaningTest.windowKeepsItsFrame`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `sum(x) OVER (w ROWS 1 PRECEDING)` gave the running total.

**Cause.** Calcite loses the frame when it resolves one window that names another. Reading `SqlWindow.overlay` did not show the very line.

**Fix.** `NamedWindows` writes every window out before validation, so Calcite never sees a name. The manual now lists `WINDOW`.

**A try that failed.** The first version walked the tree before its size was checked. The parser shares the value of a `CASE` among its branches, so 40 nested ones filled the heap. `RefusalTest.tooLarge` has that case.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All cases of the test fail on the old code.
