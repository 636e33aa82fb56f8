# A load of over 18,000 files gives up after a purge

**State:** fixed
**Test:** `LoaderTest.allThatWasLostIsSentAgainHowFewAnErrorNames`

## Who found it

An independent model-run tester of loads.

## How it showed

After a purge, a load sent about 200 samples again in each of nine rounds, and then exited with 2.

## Cause

An error names at most 2,000 lost uploads, and a load had ten rounds.

## Fix

A round counts only if every sample that it lost has been sent again before. That replaces a special case for resumed loads, which had met the same limit.

## Tries and wrong guesses

Naming all losses by their positions would take one round, but changes the error's form, which programs read. The rounds cost a refused commit each, and no file is sent more often.
