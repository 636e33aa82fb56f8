# A shared VCF with `type=` loses calls or is refused

**State:** fixed
**Test:** `MisreadTablesTest.eachPartOfASplitFastaGetsItsOwnCallsOfAType`, `MisreadRegionsTest.typeThatOnlyOthersCarryGivesNoRegions`

## Who found it

An independent model-run tester of input files.

## How it showed

With `split=sample` and `type=DEL`, a sample whose deletions stood in `<DEL>,<DUP>` records got no regions. A sample that carried only a duplication got the batch refused.

## Cause

The split read all sites, where such records are `MIXED`, and gave a part its rows only if that pass made a region. Each part was then judged as a whole file, by its own calls.

## Fix

One test serves both passes: whether any allele of a record has the type. A part gets its rows if one does, and a file is refused only if none does. That mends the same refusal of a VCF that is not split. A shared BED's rows are handed on cut by tabs, since a part alone could choose another separator than the file.

## Tries and wrong guesses

- An option that tells the node not to insist would have become part of the interface.
- A lead said that the split drops `##sequence-region`. It does, but the first pass has checked it, and it changes no region.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
