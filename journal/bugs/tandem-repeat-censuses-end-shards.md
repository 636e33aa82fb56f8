# Censuses of a tandem repeat in 9,000 samples end the shards that hold it

**State:** fixed

**Test:** "many censuses of a tandem repeat at once are answered rightly or refused" in `e2e/memory.test.js`

Found by an independent model-run tester of the index. 260 censuses of a CA repeat near peaks ended both replicas of its range, and with them the majority.

**Cause.** `Expander` made a site for each of up to 4,096 candidates before it settled any. Each could keep two bitmaps of all samples, so 9.6 MB a call, and hundreds of calls waited for a turn with that.

**Fix.** Sites are settled once they take 128 KiB. That is reckoned from their values alone, so every replica cuts at the same place and a listing's parts stay the same. What `Expander`, `Settler` and `ExcerptCounter` hold at their fullest is charged.

**Tries.** With 2,000 samples the test passed on `bdbe2ca`. With 6,000 and 300 callers it ends a node there.

A call may now be refused for memory after some work. A gateway took any call older than 100 ms for a working replica, and would have tried again until the timeout. After ten refusals it now gives 429; see `ScatterPressureTest.replicaThatKeepsRefusingAfterSomeWorkGivesOverload`.

**Script.** Exit 1 before, and 0 in three runs after. In the two that we read, on a crowded machine, all 260 timed out at 45 s or got 429, as the script allows. One alone is answered.

**Cost.** A family with many candidates has its blocks opened once for each 128 KiB of sites. A listing's rows may come in another order.
