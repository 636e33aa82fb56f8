# A track whose attributes only come in another order counts as a different one

**State:** open
**Test:** expected to fail: `ExportTrackTest.trackWithItsAttributesInAnotherOrderIsTheSameTrack`

## Who found it

An independent model-run tester of clients.

## How it showed

A GFF3 was written again by a tool that orders attributes differently. Loading its sample again was refused as differing, though no query can tell the two apart. Nothing is lost, and `--replace` loads it.

## Cause

A track's digest hashes each row's attributes in the file's order.

## Tries and wrong guesses

Sorting them first is one line, but changes the digest of nearly every stored GFF and VCF track. Loading the very same file again would then be refused, which is far more common. A fix needs both digests in the upload's receipt, and a comparison that takes either.
