# `export` of an absent track looks like an empty one

**State:** fixed
**Test:** `ExportTrackTest.absentTrackIsNoEmptyOne`

## Who found it

An independent model-run tester of clients.

## How it showed

A sample that was never assayed exported nothing, with exit code 0, just as one with no peaks.

## Cause

The export is a query on `regions`, which only checks that some sample has the track.

## Fix

If no row came, the command asks at the same version whether the sample has the track.

## Tries and wrong guesses

Asking first would cost every export a call, and the two could read different versions.
