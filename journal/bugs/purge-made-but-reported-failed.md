# A purge that was made is reported as "cannot connect"

**State:** fixed

**Test:** `ChangeOnceTest.changeIsMadeOnceBeforeItsRivalOrNever`, `LoaderTest.commitThatCannotBeSettledIsCalledUnknownAndKeepsItsUploads`

Found by an independent model-run tester of loads. The only node that the command knew was killed during the wait for old files. `purge` exited 4, as if it had never been sent, and no run ever listed the ended versions.

**Cause.** The retry loop for admins' calls kept no note of doubt, and only the call that made the purge knew its list.

**Fix.** All changes share one loop, which exits 5 while a try is in doubt. The list is part of the stored outcome, so any node can give it; see [change-made-twice](change-made-twice.md). The first test failed without the fix. The second is older, and covers the loop that purges now use.

**Script.** Exit 1 before, 0 after.

**Left.** After exit 5 a second run is a new purge, and lists only what it ends itself.
