# A running query keeps its first picture of the replicas

**State:** fixed

**Test:** `GatewayTest.queryGoesOnWithReplicasThatItsStateDoesNotName`, `NeedTest.failureOfLongAgoDoesNotShortenTheWait`, `DrainTest.drainDoesNotWaitForWorkIfNoFileHasBeenReplaced`

Found by an independent model-run tester of faults. During a slow listing one node was drained and stopped, and another killed. The transfer broke, and the error named those two as the only replicas.

**Cause.** A query's routes were fixed by the state that it held.

**Fix.** A range that needs a new call gains the replicas that the catalog names by then. A request names its files, so a new replica that lacks them refuses, and cannot answer wrongly.

**The same mistake elsewhere.** A replica's failure counted against it for the rest of the query. In a rolling restart, the second replica's restart then made the range lost after 1 s and not 5. A failure is now forgotten at the range's next part, and does not count towards a loss after 5 s.

**Script.** Exit 1 before, 0 after. Later `drain` was made to wait for running queries. The script waits for `drain` while it reads its listing slowly, so it then stood, and we stopped it after four minutes. A copy that stopped the node as soon as its ranges had moved held. But that wait was itself too wide: one slow reader held up a drain until its query timed out, though the new replicas had all its files. Now `drain` waits only if some range has lost a file since the oldest running work began, or a build runs (`Catalog.keepsFilesSince`), and the script exits with 0 as it is. For that, exports and backups had to learn of new replicas too, which an independent model-run tester of the core had suspected they did not. That part got its test with [a later bug](split-after-drain-breaks-running-work.md). The tests were seen to fail with the fix switched off.

**Left.** If a range was split or merged before it moved, only its old replicas have the query's files. The query fails if all of those are gone, which takes two faults now that [`drain` waits for it](drain-trusts-cut-off-node.md).
