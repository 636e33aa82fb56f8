# SVLEN wins over END

**State:** fixed
**Test:** `MisreadRegionsTest.vcfVersionDecidesBetweenEndAndLength`, `MisreadRegionsTest.dashOrInsertedContigIsAnIndel`

## Who found it

An independent model-run tester of input files.

## How it showed

In VCF 4.2 a tandem duplication with `END=1400;SVLEN=800` ended at 1800. `SVLEN=+50` was refused, and ALT `-` was an SNV. The manual's table had the same mistake.

## Cause

The reader was written from VCF 4.5, where SVLEN is an allele's length. Up to 4.3 it is the change in length.

## Fix

END comes first unless the file declares 4.4 or later. A sign, `.0` and `NA` are read. ALT `-` is a deletion, and an ALT that is neither letters, a symbol nor a breakend is refused, where `DEL` without brackets used to be a one-base INDEL.

## Tries and wrong guesses

- END alone is wrong for `<DEL>,<DEL>` with two lengths, since a record has one END. The shorter deletion still ends by its SVLEN.
- The smaller of END and POS + SVLEN looked like a rule for all deletions, but callers that count POS differ by one in either direction.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
