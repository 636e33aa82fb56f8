# GFF attributes are garbled, and first rows are dropped as a header

**State:** fixed
**Test:** `MisreadRegionsTest.gffAttributesAreReadOneByOne`, `MisreadRegionsTest.firstGffRowIsNoHeader`, `MisreadRegionsTest.gffAttributeDoesNotHideTheColumnOfItsName`

## Who found it

An independent model-run tester of input files. A second, of clients, showed that an attribute called `source` hides column 2.

## How it showed

`tag "A","B"` became `A,,,B`, a missing semicolon made the name `g1,gene_name,alpha`, and `class_code =` lost the name. Rows with the source `lifted_from_v1` and the type `regulatory_region` vanished from the top of a file.

## Cause

One `=` anywhere chose the syntax of the whole row, and in GTF every token up to a semicolon was a value. A line was a header if its second word held `from` and its third held `to`, as regula**to**ry does, whatever else it had.

## Fix

`GffAttributes` reads one attribute at a time, in the syntax that it shows. A word after a quoted value is the next key, a run of bare words is one value, and text glued to a closing quote is refused. A line with numbers where any format has positions is never a header, and `from` and `to` must be whole words. An attribute named like a column moves to `column9/source`, as a VCF's does to `INFO/REF`.

## Tries and wrong guesses

- The syntax cannot go by the piece alone: `my key = 5` and `class_code =` have one shape. Those follow the row's first attribute.
- `product hypothetical protein`, as R leaves a GTF after dropping its quotes, was not in the find, and gave `hypothetical,protein`.
- Saving the test files again in some fifty ways each found one more: with no-break spaces a GTF row had no name. The patterns now take Unicode's blanks.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
