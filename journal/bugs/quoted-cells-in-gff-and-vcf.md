# Quoted cells in a VCF, GTF or GFF3 lose ends and names

**State:** fixed
**Test:** `MisreadRegionsTest.fileReadsAsItsCleanForm`

## Who found it

An independent model-run tester of input files.

## How it showed

A spreadsheet quotes a cell that holds a comma. With `"END=1500;…"` a deletion was one base long, and a quoted GFF cell had no name.

## Cause

Only the BED reader took quotes off. The other two readers, the detection of the format and the test for comments each cut the line themselves.

## Fix

`RegionLines` passes every line through `Cells.unquotedLine`, so nothing after it sees the quotes. Doubled quotes and R's backslashes are both undone. A BED parted by spaces keeps a quoted name whole.

## Tries and wrong guesses

- Unquoting in each parser would have left quoted `##INFO` and `#CHROM` lines, which are judged before any parser exists.
- Taking off any outer pair breaks `"chr1" 1 2 "p"`, which is one cell by tabs. A pair counts only if all quotes within it are doubled or escaped.
- Unquoting first would turn the row of a contig called `"#1"` into a comment, and drop it. That cell keeps its quotes until the row is parsed.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
