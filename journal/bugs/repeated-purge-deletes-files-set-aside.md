# A repeat of an old purge deletes the files that a later recovery has set aside

**State:** fixed

**Test:** `PurgeTest.repeatOfAPurgeSparesWhatALaterRecoveryHasSetAside`

A lead of an independent model-run tester of the core, from the code. We showed it on nodes in one process, with the leap written into their catalog, and not on real ones.

**Cause.** A purge that was made already is not made again, but its repeat still sweeps the nodes, since the first try may have died before that. The sweep deletes `set-aside`. After a `--recover` that folder may hold the only files of the lost versions, which the purge's sender never meant.

**Fix.** If the catalog has leapt since the purge's version, the sweep leaves that folder, and reports its files as left. A new purge deletes it.

The test failed before the fix.
