# `backup --update` replaces a 0.1.0 backup of another cluster

**State:** fixed

**Test:** `BackupTest.updateSparesABackupOfAnotherClusterOrOfALaterVersion`

Found by an independent model-run tester of the operator's tools. A backup of 0.1.0 was restored into a trial cluster, which then updated the same folder, and so destroyed the only way back.

**Cause.** Those backups name no cluster, so the code guessed from shared samples. A restored cluster shares them all.

**Fix.** No guess can tell the two apart, so such a folder is never updated. The guess is deleted. The test used to expect that the cluster's own update passes, and now expects a refusal.

**Script.** Exit 1 before, 0 after.

**Cost.** The first backup after an upgrade from 0.1.0 needs a new folder. It shares no file with the old one anyway.
