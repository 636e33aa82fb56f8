# A purge of a very large catalog ends nodes

**State:** fixed

**Test:** `SeatFoldersTest.lookForPurgedRecordsMakesNoCopyOfTheCatalog`

An independent model-run tester of the fixes saw it once, with a catalog at its bound of 384 MiB: two of three nodes ran out of memory during `purge`.

**Cause, by reading.** To learn whether its log still has purged records, a voter parsed its whole snapshot for one number. Its own chore and the purge's question can do that at once, beside the live catalog.

**Fix.** Only the version is parsed, and the rest skipped. The test failed before.

**A trap.** The file's checksum was summed as the parser read, and bytes that a parser skips pass it by. It now has a pass of its own.

**Seen beside it.** At the bound, an edit that shortened attributes was refused with the advice to shorten them, since a pin kept the long ones. The refusal is right, and its advice is mended.
