# Clean-up deletes the only copy when the catalog is wrong

**State:** fixed

**Test:** `CleanUpTest.nothingIsDeletedWhileARangeHasNoReplica`, `CleanUpTest.filesOfAVersionThatTheCatalogHasLostAreSetAside`

Found by an independent model-run tester of the operator's tools, as the second half of [the upgrade that replayed its log wrongly](upgrade-replays-log-by-new-rules.md). The catalog came back one version early, naming files that a purge had deleted. Clean-up then deleted the real version's files, which nothing named: one node had 10 files, and none 75 s later.

**Cause.** Every stage of `CleanUp` asks the catalog. That is sound against pauses and races, and worthless once the catalog itself is wrong.

**Fix.** Two rules that need no right catalog:

- Nothing is deleted while any range has no replica that is up. That is what the upgrade looked like.
- A node notes the newest version that it has seen, with its date, in `version-seen`. If a catalog is behind that, has the number with another date, or has leapt over it in a recovery, `LostVersions` links all the node's files into `set-aside` before clean-up runs. That covers a catalog that went back to a version whose files are all still there, which the first rule cannot see.

**Tries.** "No replica" was first meant as an empty list. A wrong catalog may list a node that has not come back yet, so it became "none that is up". A list of spared names inside `CleanUp` was planned and dropped: links need no state, and an operator can see and delete them. The test for a recovery's leap was added only after that leap had been written for another bug.

**The same mistake elsewhere.** `FileStore.verify` deleted a damaged file at once, though it might be the last copy, or the fault a passing one. It now [stays](unreadable-sector-never-repaired.md).

**Cost.** One small synced write a version on each node. Spare files stay while a range is out of reach. After `--recover` has lost a version, the set-aside files keep their space until a purge.

**Left.** The note is written within about 2 s of a version, so a version lost sooner has only the first rule. No command rebuilds a catalog from set-aside files.
