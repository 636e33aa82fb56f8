# A track whose attributes only come in another order counts as a different one

**State:** fixed
**Test:** `ExportTrackTest.trackWithItsAttributesInAnotherOrderIsTheSameTrack`, `RevisionTest.trackThatAnEarlierReleaseStoredIsKnownByItsFile`

## Who found it

An independent model-run tester of clients.

## How it showed

A GFF3 was written again by a tool that orders attributes differently. Loading its sample again was refused as differing, though no query can tell the two apart. Nothing was lost, and `--replace` loaded it.

## Cause

A track's digest hashed each row's attributes in the file's order.

## Fix

The digest takes them sorted by key. An upload's receipt carries the old digest too, and a stored track is the same if it has either.

## Tries and wrong guesses

Sorting alone is one line, but changes the digest of nearly every stored GFF and VCF track. Loading the very same file again would then be refused, which is far more common. So the bug was first left open, with the first test marked as expected to fail.

## Cost, and what is left

A row whose attributes are not sorted is hashed twice. A track that 0.2.0 stored from such rows is recognised only in the order that it had then.
