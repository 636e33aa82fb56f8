# `restore` exits with 2 though it took effect

**State:** fixed

**Test:** `ChangeOnceTest.restoreWhoseReplyIsLostNamesItsVersionAndSoDoesARepeat`

Found twice, by independent model-run testers of the operator's tools and of the clients. After a lost reply, or the death of the node during the migration, the command sent the backup to the next node, met its own restore, and said that the cluster was not empty. With one URL it exited 4, and a second run exited 2.

**Cause.** It used the call for reads, and the catalog did not know which backup it came from.

**Fix.** A restore has an id like any change; see [change-made-twice](change-made-twice.md). The catalog also keeps a hash of the manifest, so a second run names the version and waits for the migration.

Comparing the backup's records with the cluster's would have needed no field, but a restore into the cluster that made the backup would then pass as done. For a like reason a second run is refused once there is a later version: it would look like a roll-back that had worked.

**Scripts.** Both exited 1 before and 0 after.

**Cost.** A repeat sends the whole backup again, and the node reads and drops it.
