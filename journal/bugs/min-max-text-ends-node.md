# `min` or `max` of long text over many groups ends a node

**State:** fixed
**Test:** `PlannerTest.textThatIsKeptIsCharged`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `max(sequence_at(locus))` by name, over 5,000 genes of 300 kb, ended the node with `OutOfMemoryError`.

**Cause.** Each `min` was charged 48 bytes, whatever it kept. A scalar subquery is written as one.

**Fix.** `ExtremeText` charges for the text that it keeps, and gives back what it drops. `OwnAggregate` lets an aggregate reach the budget.

**The same mistake elsewhere.** `ORDER BY … LIMIT` was charged for its first rows, though longer ones replace them; `TopRows` charges for those that it holds.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All cases of the test fail on the old code.

**Cost.** A group with a `min` or `max` of text is charged about 50 bytes more.
