# Nothing bounds the catalog's bytes

**State:** open
**Test:** expected to fail: `CatalogStateTest.retaggingLongDescriptionsKeepsTheCatalogWithinAQuarterOfTheHeap`

## Who found it

An independent model-run tester of the operator's tools, as the cause of a catalog that never restarted.

## How it showed

Each retag of samples with long attributes keeps another whole copy of their records. The stated limits allow about 490 MB, on a heap of 1 GiB. A catalog of 145 MB now restarts; a much larger one was not tried.

## Cause

`Retention` counts 30,000 ended records, and not their bytes.

## Fix

None yet.

## Tries and wrong guesses

None was made.

## What is left

End old versions by the bytes of their records, under the newest rules only, and refuse a change that the newest version alone would take past the bound.
