# `status` calls the cluster whole while a voter cannot vote

**State:** fixed

**Test:** `VoterFaultsTest.voterThatCannotWriteItsLogSaysSoUntilItVotes`

An independent model-run tester of the operator's tools restarted a voter on a full disk. `status` said that the cluster was whole, which is the sign to stop the next node, and then there was no majority.

**Cause.** A voter counted as sound if it answered. That it could not write its log was only in its own log.

**Fix.** A node that has failed at that in the last 15 s, and does not vote, reports a problem. The leader invites it every few seconds for as long as it is needed, so the report lasts even after it has lost its place, and ends when another node takes that.
