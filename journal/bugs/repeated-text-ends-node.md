# `string_agg` of one long value that a join repeats ends a node

**State:** fixed
**Test:** `PlannerTest.textThatIsKeptIsCharged`, `PlannerTest.copiesOfLongTextInOneRowAreCharged`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `string_agg` of one sequence of 1.4 Mb, joined to 5,000 regions, ended the node.

**Cause.** A text that rows share was charged once, but `string_agg` copies it for each.

**Fix.** `JoinedTexts` collects the parts, and charges for the whole before it builds it. That also ends Calcite's copying of all earlier text for each row.

**The same mistake elsewhere.** `string_agg` with `OVER` keeps a text for each row. One row of hundreds of `upper` or `substring` of a long sequence was built before anything saw it (`ChargeCopies`). `replace` built up to 64 million characters before it checked its limit.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. The tests fail on the old code.

**Left.** What aggregates keep is given back when the query ends, so a `string_agg` in a subquery that runs for each row is charged for all its runs.
