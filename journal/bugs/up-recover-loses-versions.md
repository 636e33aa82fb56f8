# `up --recover` gives up nodes that it has yet to start, or drops the flag

**State:** fixed

**Test:** `LocalClusterTest.recoveryIsLeftToTheLastNodeToStartEvenIfTheFirstHasNoFolder`

An independent model-run tester of the operator's tools shrank a local cluster to its last three nodes, lost one, and ran `up --recover`. It went on without an acknowledged sample that two sound nodes knew. If the nodes were already running, or the first had no folder, it recovered nothing and said nothing.

**Cause.** `up` gave the flag to the first node that it started, if that had a folder. It starts nodes in waves, and that node gave up the later waves after 6 s.

**Fix.** The flag goes to a node that has a folder and does not serve, which is restarted if need be. It starts once all the others listen, and has them all as seeds, since its own catalog may be too old to list them.

**Scripts.** Both exited with 1 for their finder, and with 0 after the fix.

**Cost.** A node that waits for the catalog listens only after 20 s, so a recovery takes that much longer.
