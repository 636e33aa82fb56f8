# `export --track` fails on a large track

**State:** fixed
**Test:** `ExportTrackTest.trackOfManyRunsComesOutSorted`

## Who found it

An independent model-run tester of clients.

## How it showed

1,500,000 regions gave "ORDER BY needs more than the 256 MiB", to a user who wrote no SQL.

## Cause

The node sorted the track in its heap.

## Fix

The node lists the rows unsorted, which may have any length, and `SortedBed` sorts them in runs in the client's temporary folder. Nothing is printed until all have come.

## Tries and wrong guesses

One sorted query for each contig needs no disk, but a million contigs are a million queries, and one dense contig still overflows. The test holds the sort; only the find's script has a track that is too large for a node.
