# `load --dry-run` passes batches that `load` refuses

**State:** fixed
**Test:** `BatchLimitsTest.dryRunFindsMoreRegionsOnOneBaseThanABinHolds`, `BatchLimitsTest.batchTooLongToDescribeIsRefusedBeforeAnyFileIsRead`

## Who found it

An independent model-run tester of input files.

## How it showed

1,000,001 regions on one base passed, as did 360 notes of 16,000 Chinese characters.

## Cause

The dry run threw regions away, and counted characters where the request is limited in bytes.

## Fix

It counts regions by contig, and reads a contig that has over a million again to find its deepest base. The check that it shares with `load` now writes the request, with receipts of the shortest length, and measures that.

## Tries and wrong guesses

A receipt's length depends on the nodes' names, which a dry run does not know. The shortest refuses nothing that would load, but lets a batch near the limit through.
