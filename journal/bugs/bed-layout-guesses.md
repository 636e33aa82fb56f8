# A bedGraph of whole numbers, or row names, move columns

**State:** fixed
**Test:** `MisreadRegionsTest.unclearFileIsRefused`, `MisreadRegionsTest.whatAFileIsCalledSettlesColumnsThatCouldBeAnotherFormats`

## Who found it

An independent model-run tester of input files.

## How it showed

A `.txt` bedGraph whose first fraction was in row 221 had its values as names. R's row names were taken for the contigs `1`, `2` and `3`.

## Cause

The test for a bedGraph saw only 200 rows, and nothing compared the header's width with the rows'.

## Fix

Every row is held to the reading: a later fraction is refused. Whole numbers are names only in a `.bed` file that nothing calls a bedGraph, or under the header `name`. Rows that are wider than the header, and also fit when shifted by one, are refused. So is a `track` line that declares another format half way.

## Tries and wrong guesses

- A header with fewer names than the rows have cells is common, as after `bedtools intersect -c`. So the shifted reading must also name a contig of the sample.
- **What is left:** a bedGraph of whole numbers that is called `.bed` and says nothing else is valid BED, and is read so.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.

## Row names beside `absent=skip`

An independent model-run tester of the clients got row numbers past the guard with one row on a contig that the sample lacks, since every row had to name a known contig. One such row is now enough, and so is a first column of three or more numbers that all differ. The two new cases of `unclearFileIsRefused` failed before.
