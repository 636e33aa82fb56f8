# `INTERSECT` and `coalesce` escape the checks on comparisons

**State:** partly fixed
**Test:** `RefusalTest.mistakeIsExplained`, `StandardMeaningTest.mixedValuesOfASubQueryAreNotSorted`

**Found by.** An independent model-run tester of the clients, on a real node.

**How it showed.** `INTERSECT` compared `61` with `61.0` as text, and tested `mismatches` of an exact search. `max(coalesce(attributes['age'], 0))` was the highest text.

**Cause.** Calcite makes text of both, and the checks looked only at comparisons.

**Fix.** `INTERSECT`, `EXCEPT`, `greatest` and `least` refuse text beside a number. `min`, `max` and `ORDER BY` refuse a `CASE` or `coalesce` that mixes them. `INTERSECT` and `EXCEPT` test `mismatches`, unless every side has that column.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Six cases fail without the fix.

**Left.** A mixed value that comes from a subquery or a `UNION`, or that orders a window, is still text and sorts so. Refusing every mix would end listings such as `coalesce(score, 'NA')`, which are right.
