# A `WITH` table that is read twice is held with all its columns

**State:** fixed
**Test:** `PlannerTest.tableThatIsReadTwiceHoldsOnlyTheColumnsThatAreRead`

**Found by.** An independent model-run tester of the fixes, on a real node.

**How it showed.** A `WITH` that numbered 374,000 hits, or took 2,000,000 by `LIMIT`, got `TOO_LARGE` if it was read twice. 0.2.0 answered.

**Cause.** The fix of `with-readers-see-different-rows.md` stores such rows, and no projection passed the store. Each row was also charged as if it stood in a hash table.

**Fix.** `PushProjection` trims the query and its feeds together, until each store has the columns of all its readers. A store whose window nobody reads goes. A stored row is charged 32 bytes beside its values, not 160.

**Result.** A script on a real node held 3 of 3 checks on 0.2.0, none before the fix, and 3 after it. The test's four cases fail without the fix.

**Left.** 0.2.0 streamed such a `LIMIT`, with other rows for each reader. One of more than some 4 million rows of one number is refused now.
