# A motif list's wrong column is searched

**State:** fixed
**Test:** `MisreadTablesTest.unclearMotifListIsRefused`, `MisreadTablesTest.motifListGivesTheLettersThatItMeans`

## Who found it

An independent model-run tester of input files.

## How it showed

Under `name,amplicon_seq,guide_seq` the amplicons were searched, under `name,guide,pam_seq` the PAMs, and of two primers only the forward one. Each exited with 0.

## Cause

The first column that fitted the first of a ranked list of header patterns won. Nothing looked at the cells, or for a second column.

## Fix

`MotifColumns` takes every column whose header may name letters, keeps those whose cells mostly hold letters, and sets a PAM aside. If another column then holds other letters, the list is refused with both names. A header with both `name` and `motif` settles it. Without a header, a name of six or more plain bases is refused too, since it is the same mistake: a pair of primers lost its first.

## Tries and wrong guesses

- A better ranking of headers only moves the error: `sequence` is the guide in one lab's table and the amplicon in the next.
- "Holds letters" first meant that all cells are IUPAC. Then one slip of a finger under `motif` made the reader turn to `sequence` in silence, which is worse than the old refusal. A cell with up to two wrong characters now still counts.
- Counting any cell with a run of bases would refuse guide libraries, whose names look like `A1BG_ACGTACGT`.
- Letting `motif` always win fails on `motif,sequence` with GATA and TATA as names.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.

**Names under `motif`.** An independent model-run tester of the clients had `GATA` and `MYC` searched from a list headed `motif,iupac`. A column `motif` won over any of an unknown title. It now does so only if another column holds the names. The new case of `unclearMotifListIsRefused` failed before.

The next tester put a column `id` in front of that list, and its names were searched again: any column of names had settled the matter, where the manual asks for `name`. One rule now serves both kinds of rival. The case `id,motif,iupac` failed before. The case `id,motif,site`, which had asserted the gap, is now `name,motif,site`.
