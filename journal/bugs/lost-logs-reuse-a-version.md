# A restart without most of the logs uses a version's number again

**State:** fixed

**Test:** `OwnPastTest.versionThatOnlyEmptiedVotersKnewIsNotMadeAgain`, `versionThatOnlyADamagedLogHadIsNotMadeAgain`, `logThatCannotBeReadForAWhileIsAwaited`

An independent model-run tester of the fixes stopped one of three voters, made version 2, emptied the other two and started all with `--recover`. The next change was version 2 again. The same happens without the flag. A model-run reviewer had read that a log which fails to be read once counts as absent; a test showed a lone voter going back a version for it.

**Cause.** [The leap of the version](kb6-recover-and-leftover-create.md) was considered only if a voter was silent. And no log, a damaged log and a failed read all looked the same.

**Fix.** Every new group asks whether the voters without their logs could have committed by themselves. Each voter says which folder it has, and whether a log is damaged or cannot be read. If they could, the group waits for a log that cannot be read, asks every running node for a newer state, and then leaps. A try that seated too few is not followed by another leap. A log that could not be read is not deleted to make room, and `--create` founds nothing beside it.

**The same mistake elsewhere.** The check that a purge has left nothing in the log stopped at damage and called the log clean. It now reports the log until that part is gone. The names of `catalog/` and the folders above it are now synced. Both were read and not seen. `SeatFoldersTest.damagedSegmentMayHidePurgedRecords` and `LogFolderTest.namesOfTheCatalogsFolderAndOfThoseAboveAreSynced` each failed with its fix taken out.

**A false message.** With `--recover` two nodes form a group at once, and the loser said that no voter had 16 MB free. Now only a voter whose own log fails says so.

**Script.** On real nodes 1 of 4 checks held before, and all after.

**Cost.** Emptying two of three voters at once makes the version leap even if the third had everything, which nobody can know.

**Left.** Damage within a log's entries cannot be told from the torn end that a power loss leaves, and so counts as a rollback of that one disk.
