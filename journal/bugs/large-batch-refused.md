# Batches within the stated limits are refused

**State:** partly fixed
**Test:** expected to fail: `BatchLimitsTest.batchOfAsManySamplesAndTracksAsAllowedPasses`

## Who found it

An independent model-run tester of loads.

## How it showed

9,000 samples of 9 tracks, or 400 with long Chinese notes, were refused after all their files were sent, and the files stayed on the nodes.

## Cause

A change names every receipt in one body of 16 MiB, and so did the call that discards them.

## Fix

Only in part. Such a batch is refused before anything is sent, unless it is near the limit, and receipts are discarded 10,000 at a time.

## Tries and wrong guesses

The stated limits add up to about 64 MiB of JSON. Raising the body's limit to that is one line, but a node reads and parses up to 64 waiting changes with no budget, so it would trade a refusal for a crash.

## What is left

Charge a change's body to the memory budget, and then raise its limit, that of the hand-over between nodes, and that of a catalog entry together.
