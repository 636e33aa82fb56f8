# `up --recover` recovers nothing if a node cannot start

**State:** fixed

**Test:** `LocalClusterTest.recoveryGoesOnWithoutANodeThatCannotStart`

An independent model-run tester of the fixes found it: one node's disk was gone, which is what the flag is for. 0.2.0 recovered the others.

**Cause.** Our fix of [up-recover-loses-versions](up-recover-loses-versions.md) waits for all other nodes first, and that wait threw if one had stopped.

**Fix.** During a recovery a node that has stopped is passed over, and reported at the end. If the node that was given the flag is the one that cannot start, the next gets it. The report did not have that second case. Both failed before.

**As it stays.** A process that runs and does not answer is waited for, and never given up: it may have the newest version.
