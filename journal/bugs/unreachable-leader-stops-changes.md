# A leader that nobody can call stays leader

**State:** fixed

**Test:** `VoterFaultsTest.leaderThatCanCallButCannotBeCalledIsReplaced`

An independent model-run tester of the core dropped calls to the leader's peer port. Changes through the other nodes hung.

**Cause.** Raft needs only the leader's own calls, but commands come by calls to it.

**Fix.** Every voter calls it at least once a second. After 8 s without a call from any node, it hands over.

**A try that failed.** Counting a call at its headers failed the test, whose cut lets headers through. A call now counts once its message has come.

**Script.** The finder's runs exited with 1; it was not run again before the fix. After it, one run exited with 0.

That the node still counted as up was [another bug](uncallable-node-counts-as-up.md).
