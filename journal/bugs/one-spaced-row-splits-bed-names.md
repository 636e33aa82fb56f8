# One row with spaces changes how all BED rows are read

**State:** fixed
**Test:** `MisreadRegionsTest.unclearFileIsRefused`, `MisreadRegionsTest.fileReadsAsItsCleanForm`

## Who found it

An independent model-run tester of input files.

## How it showed

After one row typed with spaces, every `peak 1` had the name `peak` and the score 1.

## Cause

Any of the first 200 rows could switch the whole file to a looser separator. One doubled tab did the same to empty cells.

## Fix

`BedLayout` reads the first rows by every separator that some row uses. It keeps the readings with one width, and of those the ones that put strands in column 6. If what is left disagrees, the odd row is refused.

## Tries and wrong guesses

"Tabs win if any row has them" reads the find rightly, but not `n1 5 +` after a tab above a row of spaces, which an earlier report had asked for. The two files have one shape, and only the strand tells them apart.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
