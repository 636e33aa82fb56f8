# Of two genotype columns with one name, the first is loaded

**State:** fixed
**Test:** `MisreadRegionsTest.unclearFileIsRefused`

## Who found it

An independent model-run tester of input files.

## How it showed

A VCF pasted from two runs had two columns `S1`, and the second's calls were lost.

## Cause

`Genotypes.noteHeader` took the first index of the name.

## Fix

A second column with the wanted name is refused. Repeats of other names do no harm, and load.

## Tries and wrong guesses

None.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
