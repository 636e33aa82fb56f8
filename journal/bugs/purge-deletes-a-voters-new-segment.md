# Looking for purged records can delete a running voter's newest log segment

**State:** fixed

**Test:** `SeatFoldersTest.lookForPurgedRecordsLeavesAnEmptySegmentInPlace`

Found by the model that mended [another part of the purge](purge-misses-half-saved-catalog.md). A first try at that made voters begin many segments, and in one run of `PurgedRecordsTest` two of them failed with Ratis's "Failed to create file". Release 0.2.0 makes the same call.

**Cause.** A purge reads the log while the voter writes it. It told segments from other files with `LogSegmentPath.matchLogSegment`, which despite its name deletes an open segment that is empty. Each segment is empty for a moment, and a purge makes the voter begin one.

The voter then lost its seat and took another. Had the deletion come just after Ratis's own check, it would have acknowledged entries that were in a deleted file. That was not seen.

**Fix.** Empty files are passed over before they are matched. The test failed before.

**Wrong guess.** That Ratis's own deletion of old segments raced with the new one. Both run on one thread.
