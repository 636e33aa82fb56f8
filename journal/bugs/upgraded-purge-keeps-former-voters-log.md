# After the upgrade, `purge` leaves a purged name in a former voter's log

**State:** fixed

**Test:** `CatalogStateTest.firstIdlePurgeSendsNodesAfterTheRecordsThatAnEarlierReleasePurged`

An independent model-run tester of the operator's tools purged a sample under 0.1.0, upgraded, and ran `purge` once as the changelog says. It exited with 0, and a node that had lost its vote still had the sample's name and tags in its Raft log.

**Cause.** Nodes erase their logs up to the version of the last purge. Release 0.1.0 did not note that version, and a purge with nothing to rebuild did not either.

**Fix.** If none is noted, such a purge notes the oldest retained version. Any earlier purge ended all versions before its own, so that is no older. All else is the way that other purges take.

**The other way.** A node without a vote could drop its old logs at every start. But `--recover` reads those logs, and the existing way already knows when they may go.
