# A CSV row with an extra cell is misread

**State:** fixed
**Test:** `MisreadTablesTest.commaWithoutQuotesDoesNotShiftASheetsCells`, `MisreadTablesTest.unclearMotifListIsRefused`

## Who found it

An independent model-run tester of input files.

## How it showed

`site 2, b,GGATCCTA` searched the motif `b`. In a sheet, `lung,treated,` put `treated` in the next column.

## Cause

A motif list's rows were never compared with its header. A sheet allowed extra cells if they were empty, which they are whenever the row's true last cell is.

## Fix

`SheetTable.Line.requireWithin` serves both. An extra cell with a value is refused. An empty one is refused in CSV if a comma in free text could have pushed it there.

## Tries and wrong guesses

Refusing every extra empty cell would refuse `a,a.fa,lung,`, which has one meaning, and tab files with a stray tab. A row that also omits its last cell has the header's width, and no reader can notice that.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
