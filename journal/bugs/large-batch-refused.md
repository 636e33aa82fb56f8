# Batches within the stated limits are refused

**State:** fixed
**Test:** `BatchLimitsTest.batchOfAsManySamplesAndTracksAsAllowedPasses`, `BatchLimitsTest.batchWhoseListIsLargerThanOtherBodiesLoads`, `ManyUploadsTest`

## Who found it

An independent model-run tester of loads.

## How it showed

9,000 samples of 9 tracks, or 400 with long Chinese notes, were refused after all their files were sent, and the files stayed on the nodes.

## Cause

A change names every receipt in one body of 16 MiB, and so did the call that discards them. Behind that lay a second limit, which only a run on real nodes showed: each upload stayed mapped until its commit, and 90,000 of them used up the nodes' mappings.

## Fix

A change's body may have 96 MiB, which is the sum of the other limits. A node takes one of over 16 MiB at a time, and builds it itself. Receipts are discarded 10,000 at a time. A node with over 4,096 uploads keeps no more of them mapped, and copies out what a build asks for. The commit waits longer for many uploads to be deleted.

What a change describes must fit in a catalog entry, so it is limited to 25 MiB without its receipts. That is more than a whole body could have before. The dry run, the command and the node judge it by one rule, which needs no upload.

## Tries and wrong guesses

The first fix refused such batches early, by a guess at a receipt's length. Charging the body to the queries' memory was dropped: it would be held through a build of hours, and a small heap would refuse it only after the uploads.
