# A split or purge after a drain breaks a running backup or query

**State:** fixed

**Test:** `GatewayTest.workFindsTheFormerReplicasOfARangeThatHasMoved`, `queryFindsTheReplicasThatHadItsFilesBeforeAMergeAndAMove`

An independent model-run tester of the fixes found it, with no fault. Two nodes were drained and stopped during a slow backup, and a load then split some ranges. The backup broke off. After a purge, a listing named ranges as lost whose files were on live nodes.

**Cause.** [Our own fix](running-query-keeps-old-replicas.md) let `drain` return while work runs, since that work could find the new replicas. It found them by the range's id in the newest state, and a split or purge ends that id.

**Fix.** Each node remembers the last replicas of the ranges that have ended. Queries, exports and backups all ask there. Those nodes keep the files while the state is held. With nothing remembered, the test's second case fails. Both cases fail if either exports or backups ask only their own state.

**A wrong guess.** Asking the replicas of the ranges that now cover the same keys would do after a split, but a purge may cut and place them anew.

**Left.** A node that falls so far behind that it skips both the move and the split knows neither. Its work then fails, and names the ranges.

**The first fix was too narrow.** An independent model-run tester of it let a range be merged and then moved: its id lived on, but its last replicas had fetched only the merged files. The right moment is not a range's end but each loss of files. `FormerReplicas` notes the replicas at every such moment, for as long as this node holds an earlier state, which also did away with a bound on their number. The second test failed before.
