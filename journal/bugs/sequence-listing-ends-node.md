# One listing of long `sequence_at` values ends a node

**State:** fixed

**Test:** `LongTextListingTest.batchesOfLongValuesHaveFewRows`, `rowThatOutgrowsTheMemoryIsRefused`

Found by an independent model-run tester of SQL. `SELECT name, sequence_at(locus)` over 5,000 genes of 300 kb ended the node.

**Cause.** `CompiledProgram` gathered 4,096 rows before it passed any on, whatever their size.

**Fix.** A batch also ends at 1 MiB of text. One that a single row takes past 2 MiB is charged to the query, three times over for the writers' copies. A text that several cells share counts for each. So a row of hundreds of such values is refused with `TOO_LARGE`.

**Script.** Exit 1 before, and 0 in three runs after, with all 1.5 GB. The tests were seen to fail with the fix switched off.

**Cost.** A row of the answer may have about 85 MiB of text with the default heap. That is 22 of the longest values, and the fetches of 22 different ones already passed a query's memory.

A row is charged here once it has been made. The copies that functions make on the way are [charged too](repeated-text-ends-node.md).
