# Censuses of a repeat end the node that takes them

**State:** fixed

**Test:** `GatewayTest.candidatesOfARepeatAreChargedAndGivenBack`, `ScatterPressureTest.largeCountIsRefusedWhileOthersHoldTheMemory`, `e2e/memory.test.js`

Found by an independent model-run tester of the index. 260 users each sent one census of a motif with 377,000 hits to one node, and it ended with `OutOfMemoryError`.

**Cause.** A seek's candidates were in no budget on the gateway. They were unpacked as they came, copied twice, and packed into arrays of 10 bytes each that were never trimmed. The query then waited for its costly place with all of that.

**Fix.** `MemoryBudget.Lease` takes and gives back bytes. Replies stay packed until the last has come. The query then pays for sorting them, does that without a wait, and keeps only the trimmed bytes. `Inbox` charges each reply as it arrives, and drops one that finds no memory; the count then gets 429. Packed candidates begin with their number, so both ends pay before they unpack.

A lease of up to 256 KiB is never refused, but it now counts. Before, every call's first 256 KiB lay outside the budget. A refusal also used to leave the budget overdrawn until its query closed, which refused others meanwhile.

**The same mistake elsewhere.** These were in no budget either, and now are: a query's body, its look-ups, a far join's sorter and buffers, and on shards the request, its patterns, sorted candidates, a sweep's copy of up to 4 MB, a scan's found candidates, a listing's cells and a count's reply. The far joins of `memory.test.js` ended a node of `bdbe2ca`.

**Wrong guesses.** We thought that a join could repeat one map of attributes in 4,096 rows while the batch paid for it once. We changed that and wrote a test, which passed without the change: each row decodes its own map. Both were taken out. The first form of the gateway's test passed with the charge for sorting removed, since another charge refused it first. The case of this name in `memory.test.js` passes on `bdbe2ca`, so it guards but does not show this bug.

**Script.** Exit 1 before, with 206 broken connections. Exit 0 in three runs after. In the last round of the first, 117 were answered and 143 got 429; of the third, all 260 were answered. The tests were seen to fail with the charges switched off.

**Cost.** The protocol between nodes changes. A small census takes a few locks that nobody else wants. A count whose replies pass 256 KiB can now get 429 while sorts hold the whole budget.

**Left.** Memory outside the heap is in no budget. We measured it once: three nodes with the default heap had 90 unread listings, 200 clients of a repeat, six sorts and a load of 240 Mb at once. No node ended, and each peaked at 1.4 GiB of anonymous memory.
