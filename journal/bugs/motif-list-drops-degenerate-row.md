# A motif list drops a row whose motif has a degenerate letter

**State:** fixed
**Test:** `MisreadTablesTest.unclearMotifListIsRefused`

## Who found it

An independent model-run tester of clients.

## How it showed

`#515F` before the primer `GTGYCAGCMGCCGCGGTAA` was taken for a comment, and never searched. With a plain motif the row is refused as unclear. A header `shRNA` above degenerate motifs was searched as one.

## Cause

Both guards told a motif by `[ACGTUN]{4,}`, which is narrower than what the reader accepts as a motif.

## Fix

They use the reader's own letters, but for words that a header has, such as `gRNA`. `shRNA` and `siRNA` are such words now.

## Tries and wrong guesses

Plain IUPAC letters would have refused the commented header `#name,gRNA`, which an existing test rightly reads.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix.
