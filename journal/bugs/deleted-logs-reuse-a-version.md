# A version's number is used again after two voters lose their logs but keep their identities

**State:** fixed

**Test:** `OwnPastTest.versionThatOnlyDeletedLogsHadIsNotMadeAgain`, `recoveryLeavesOutNumbersUnlessAMajorityHasItsLogs`

An independent model-run tester who kept a record under faults found it, and repeated it. One of three voters was down while the others acknowledged three versions. Those two were killed, and their `catalog/seats` and `catalog/state` deleted. After a start of all, the version had gone back, and the next changes got the lost numbers. With all of `catalog/` deleted the version leaps as it should, and with `state` kept nothing is lost. The nodes did log a possible loss, and set their files aside.

**Cause.** `Regrouping.hasAllItVotedOn` took a voter that has its listed identity and no log for one that [was not yet admitted](kb6-recover-and-leftover-create.md), and so saw no need to leap. We had added that exception to spare a needless leap, and its test modelled the newcomer by deleting a voter's log. So the test itself showed that the two cannot be told apart, and we read it the other way.

**Fix.** The exception is gone: only a voter with a whole log counts. That case of the older test now expects a leap. Both tests failed before. The tester's script was lost with its machine, so the first test repeats its steps on real nodes in one process.

**Only the segments.** An independent model-run tester of that fix deleted the two saved states and the log's segments, and kept its snapshots. That read as a whole log that ends early. Ratis keeps the last entry that changed the members in a file of its own, so a log that ends before that entry now counts as damaged. The first test has the case, which failed before.

If a snapshot is newer than that entry, the deletion leaves the folder as it once truly was, like a rollback. No voter can notice that of itself, and the promises cover the rollback of one disk of three, not two. Counting every snapshot without a segment as damaged would make a crash during a restart leap.

**Not chosen.** Our first idea was to keep the exception for a voter that still has its saved state. But that file lags behind the log by up to a second, so the newest versions could still be lost without a leap. A mark of "never admitted" would be exact, at the price of one more file to keep true.

**Cost.** `--recover` with two of three voters leaps if one of them has just come back empty and has not caught up. A node no longer reports itself ready in that time.
