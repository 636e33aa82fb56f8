# Two readers of one `WITH` table see different rows

**State:** fixed
**Test:** `RowOrderTest.allReadersSeeTheSameRows`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** The top 20 peaks by a score with ties, joined to themselves, were 14 to 20.

**Cause.** Calcite writes a `WITH` out for each reader. Each copy scans anew, and keeps other ties.

**Fix.** `Converter` marks every inner `SELECT` by its place in the text. `ReadOnce` keeps the mark where the `SELECT` has a choice (`LIMIT`, `OFFSET`, a window that depends on the order of ties) and is read again. No rewrite enters a mark, and `StoredRows` runs it once. A `SELECT` that reads an outer row cannot be stored, so its ties are broken by sorting on its columns. So are those of a `string_agg`.

**The same mistake elsewhere.** `coalesce` and `nullif` repeat a subquery, an `IN` that can be NULL reads it twice, and a subquery that runs for each row reran an uncorrelated part. All count as readings.

**Tries that failed.** Breaking ties by adding keys to a window moves the end of a `RANGE` frame, so the first version refused those; 5 of 4,500 generated queries met that refusal. Sorting the window's input needs none. Storing a grouped `string_agg` kept its readers' motifs from the scan, which a comparison with the old build showed. Tie-breaking alone was dropped on paper: a shared `LIMIT` without `ORDER BY` would no longer stop its scan.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. All 16 cases of the test fail on the old code.

**Cost.** A stored table is held with all its columns, within the query's memory. It is scanned once instead of once for each reader.
