# VCF records without their header are read as BED

**State:** fixed
**Test:** `MisreadRegionsTest.unclearFileIsRefused`, `MisreadRegionsTest.fileReadsAsItsCleanForm`

## Who found it

An independent model-run tester of input files.

## How it showed

In `calls.txt`, `chr1 100 5001 A C 50 PASS DP=9` became a region from 100 to 5001.

## Cause

The format was told by digits in columns 2 and 3, and only a GFF row had a known shape.

## Fix

A row with a record's shape is VCF if its ID is no number. If it is one, both readings fit, and the file is refused unless it is called `.vcf` or `.bed`.

## Tries and wrong guesses

The shape alone cannot decide: BED files with REF and ALT after the end are common.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
