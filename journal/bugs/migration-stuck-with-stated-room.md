# The upgrade never ends with the room that the manual asks for

**State:** fixed

**Test:** `MigrationCrashTest.migrationThatFailsGivesUpTheOldSuffixArrayForRoom`, `ChoresTest.failureIsAProblemOnlyWhileItLasts`

Found by an independent model-run tester of the operator's tools. An index of 67 MB with 103 MB free filled the disk again and again, no query was answered, and `status` said "The cluster is whole."

**Cause.** A build has each suffix entry on the disk twice before its commit, staged and sorted, so it needs about two more copies of the index and not one. Each try also began before the last one's files were cleaned up. `status` knew nothing of migrations, and the failure was logged at debug level.

**Fix.** The old suffix array is most of the old index, and nothing reads it again. If the leader has less than three times its ranges free, or a try has failed, one catalog entry drops that array, and the migration waits for the nodes' clean-up before it builds. `status` names a migration that has not ended, and a failure that lasts.

A third copy was hidden: the pieces from which a staged run is sorted are deleted, but keep their space while they are mapped. A suffix task that is short of room now has them unmapped first.

**Tries.** Dropping the old array alone was thought to be enough. The script still failed, and a second run passed only at its tenth try; `du` and `df` then differed by 54 MB, which led to the mapped pieces. Deleting staged runs as they are used does not work: each has entries for every suffix range, so all are needed until the last. Always dropping the array first would add half a minute without answers to every upgrade.

**Script.** Exit 1 before, 0 after.
