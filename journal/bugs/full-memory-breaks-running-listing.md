# A listing that has begun breaks when others fill the gateway's memory

**State:** partly fixed

**Test:** `MemoryBudgetTest.listingsThatHaveBegunOverdrawABoundedAmount`, `listingThatHasBegunWaitsForMore`, `listingsNeverWaitForEachOther`, `listingsThatHaveBegunAndGrowSideBySideAllEnd`, `sixLargestSortsOfListingsThatHaveBegunAllEnd`, `listingThatBorrowsLeavesOtherUsersTheirShare`, `listingsThatWaitCountTheRepliesThatCameMeanwhile`, `listingsThatGrowSideBySideAllEndBesideTheFullestCatalog` (expected to fail), `ScatterPressureTest.countWithinAnAnswerThatHasBegunGoesOnWhileOthersHoldTheMemory`, `listingThatHasBegunWaitsForAPlaceOnTheShards`

Found by an independent model-run tester of the fixes. [Charging for replies](repeat-censuses-end-a-node.md) had made it worse than in 0.2.0. We showed it again on three nodes: a listing was begun, unread sorts filled the budget, and the listing was read on. One with `sequence_at` broke after 30,256 of 400,001 lines, and a `UNION ALL` with a sort broke too.

**Cause.** Only a scatter that streams rows could go on without memory. Every other step of a query threw `OVERLOADED`, also after the status 200 had gone out: a fetch of letters, the next motifs, a later arm of a `UNION ALL`, a far join. So did a shard that had no place for a second.

**Fix.** A query knows when its answer has begun, and from then on is not refused.

- Any scatter that finds no memory goes on one reply at a time.
- A shard that says it is full is asked again until the timeout. One that falls silent is still named.
- While the query holds under a sixth of the budget, it may overdraw the budget by a sixth. A fetch of letters or a far join fits in that.
- Beyond that it waits, in `Lease.take`, so no operator can forget to. At most six queries can, since each has a heavy place.

**Not chosen.** Waiting alone would leave a listing behind unread sorts until their timeout. Reserving 32 MiB as each listing begins would give half the budget to six that need almost none.

**Script.** Two of five kinds broke before, and none after. With a still larger sort in its last arm, the listing waited until the other sorts had ended, and then came whole. The arms with groups and with a far join held before too, as the sorts had left them enough. Full shards were shown only in simulation. The tests were seen to fail with the fix switched off.

**Cost.** Queries can hold a sixteenth of the heap more.

**Listings that grow side by side.** Those that have begun and then all need large sorts could wait for each other for ever. So if they needed over 320 MiB together, the last to ask broke.

**A fix of that, undone.** Four listings at once, each a `UNION ALL` with a large sort in its second arm, showed it: two of the four broke in each of two rounds. We then let only one begun listing at a time grow by more than 12 MiB between two batches, and all came whole. But an independent model-run tester showed that one user's slow join kept that turn for minutes, with the memory nearly all free, and that a plain listing with `sequence_at` needed the turn too and stood still. That is worse than a broken transfer under pressure, so the fix was taken out.

**The fix that stayed.** Nobody waits who did not before. Only where one would have broken, the largest listing borrows from what the shards and loads do not use of [the heap's room](../../docs/architecture.md#the-room-in-the-heap), and the others wait for its end. What it borrows is not taken from other users' share. Two of four listings broke in each of three rounds before, and none in four rounds after. The tester's slow join still holds up nobody. `listingsNeverWaitForEachOther` now has a large catalog, since without one its listings end.

We thought of turns as soon as memory is short, but one slow holder of a third of the budget would again have stopped sorts that pass today.

**A hang on the way.** In one round, listings that were each too large stood for 100 s. Our guess, from reading: a waiter's need was noted once, and replies that came later hid that the waiters no longer fitted together. It is now read afresh, and the hang did not come again.

**Left.** The last to ask still breaks if those that wait need more than the room less 128 MiB. That is 640 MiB, which one user's listings hardly reach, but it falls to the old 320 MiB beside a catalog of 320 MiB. Only sorts and groups on disk would end the bug altogether.
