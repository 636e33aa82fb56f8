# A purge whose reply is lost runs again, and erases what came since

**State:** fixed

**Test:** `ChangeOnceTest.changeIsMadeOnceBeforeItsRivalOrNever`

Found by an independent model-run tester of loads. The reply to `purge` comes 15 s or more after its commit. When it was lost, the retry erased a sample that had been removed meanwhile, or ended a new pin. `versions --keep 1` likewise undid a later `--keep 100`.

**Cause.** `Client.administer` read a fresh `since_index` for every try. Drains and the calls about users had the same mistake.

**Fix.** As in [change-made-twice](change-made-twice.md). The stored outcome has the ended versions, so a repeat lists them and only sweeps again. A purge drops the hashes of the names that it erases, but keeps the ids. Log entries that hold such a hash count as purged records, and are erased with them.

**Script.** Exit 1 before, 0 after.
