# Ordinary files with one meaning are refused

**State:** fixed
**Test:** `MisreadRegionsTest.fileReadsAsItsCleanForm`, `MisreadTablesTest.aliasesMayBePartedAsPeopleDo`, `MisreadTablesTest.motifListGivesTheLettersThatItMeans`, `MisreadTablesTest.fastaFilesJoinedByCatMayEachHaveAByteOrderMark`

## Who found it

An independent model-run tester of input files.

## How it showed

Eight small cases: aliases or motifs parted by a space, column names with spaces or called `V1`, files joined by `cat`, a comment with `from` and `to`, an empty INFO, and a comment above a FASTA motif list.

## Cause

Each reader knew one spelling. Column names were cut at spaces even in a file of tabs.

## Fix

Each is read. Column names are cut as rows are, and their repeats are skipped. Lists whose cells hold no spaces may be parted by one.

## Tries and wrong guesses

- Taking any first line of words for column names is simpler, but then `chr pos depth` above `chr1 100 250` loads as a region. The names must say start and end, or say nothing, as `V2` does.
- Cutting a motif list at spaces made `GAA TTC`, typed in codons, the motif `TTC`. A name of bases before a space is refused.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
