# Listings whose clients wait end the gateway node

**State:** fixed

**Test:** `ScatterPressureTest.listingThatWaitsForAPlaceHoldsNothingAndThenGoesOn`, `stalledListingOfManyNodesHoldsFewBatches`, `listingGoesOnABatchAtATimeWhileOthersHoldTheMemory`

Found by an independent model-run tester of faults. Fifty listings that nobody read yet ended their gateway.

**Cause.** A listing asks for its heavy place once it has 256 KiB to send. It waited for that with up to 16 streams open, each with four batches of about 1 MiB here, in no budget.

**Fix.** Before a query waits for a place, its listings cancel their calls and drop what has come. Afterwards they ask for the parts that are left, as after a replica's failure. It keeps one batch, which is charged. The streams of one listing share 16 batches, where they had 64. If a batch finds no memory, the listing takes a heavy place and goes on one batch at a time, so memory never breaks a transfer that is under way.

Resuming is now ordinary, and no longer follows only a fault. It had not been tried on a deep cohort. `RepeatMemoryTest.listingGoesOnWithTheSamePartsWhereverItStopped` does so, and found nothing wrong.

**Not done.** Reserving a whole window before each stream opens was the first plan. A listing of 32 rows from 16 nodes would then take 64 MB, and six of them the budget.

**Script.** Exit 1 before, and 0 in three runs after. The tests were seen to fail with the fix switched off.

**Cost.** A listing that has waited reads its open ranges again from their start, and skips what it has. With more than four nodes, each stream has fewer batches on their way. The request carries the window.
