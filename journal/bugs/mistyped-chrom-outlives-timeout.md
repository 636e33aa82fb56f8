# A mistyped chrom keeps the shards busy long after its query has ended

**State:** fixed

**Test:** `ShardLimitsTest.lookInADirectoryStopsWhenItIsCancelled`

Found by an independent model-run tester of the index. Ten queries with `timeout=2` misspelt one of 200,000 contigs, and the nodes worked on for 20 s.

**Cause.** `Locator` walked whole directories outside `Effort` and with no `Cancellation`. `Suggestion` worked out two whole edit distances at each comparison.

**Fix.** All four kinds of look in a directory check at each contig, take turns in the heavy lane, and are charged to their query. `Suggestion` works out one distance for each name, and gives up on it past the best so far.

**Script.** Exit 1 before, with 148 CPU seconds after the last query had ended. Exit 0 after, with 2, and some queries got their suggestion within the 2 s. The test was seen to fail with the check switched off.
