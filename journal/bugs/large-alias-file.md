# A large alias file passes the dry run, and cannot be loaded

**State:** fixed
**Test:** `BatchLimitsTest.aliasesOfAFragmentedAssemblyLoad`

## Who found it

An independent model-run tester of input files.

## How it showed

With 5,000 aliases, `load` tried for a minute and said that the URL was no seqshard node's.

## Cause

All aliases went in the URL, whose limit is 128 KiB.

## Fix

Options of over 2 KiB go at the start of the upload's body, with their length in `options_bytes`. The node charges them to its memory budget. They may have 16 MiB, some 300,000 aliases, where a fragmented human assembly has a few thousand scaffolds; the dry run checks that.

## Tries and wrong guesses

Sending only the aliases that a file uses needs a further reading of every track, and bounds nothing.
