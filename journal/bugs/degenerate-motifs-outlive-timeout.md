# A list of degenerate motifs runs on past its timeout

**State:** fixed

**Test:** `GatewayTest.choiceOfSeedsIsChargedAndCanBeCancelled`

Found by an independent model-run tester of the index. A census of 16,000 degenerate motifs with `timeout=1` ended after 10 s.

**Cause.** `SearchPlan` chose seeds for every pattern with no check for cancellation, and the time was charged to no lane. It planned the local reads up to four times.

**Fix.** It checks before each pattern. After each 128 it charges the time to the query and gives up its carrier. The local reads are planned once. `LocalSuffixes`, which has the same loop on the shards, checks too.

**Script.** Exit 1 before, after 7.4 s. Exit 0 after, at 1.2 s. The test was seen to fail with the fix switched off.
