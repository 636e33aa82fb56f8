# `--recover` drops a version that a surviving node serves

**State:** fixed

**Test:** `OwnPastTest.recoveryTakesWhatASurvivorKnows`

An independent model-run tester of the operator's tools lost the five voters of seven nodes, and gave `--recover` to the survivor that had missed a removal. Both survivors went back a version.

**Cause.** Recovery asked only the voters and the node itself.

**Fix.** It meets every seed and every node of its state, and catches up with the newest first. A voter that has moved counts by its folder.

**A try that failed.** That alone failed the new test: the recovering node's saved state did not list the survivor, most likely because it was saved before that one joined. So in a cluster of up to 12, a node that has lost the voters introduces itself to all nodes every few seconds. In a larger one, nodes already ask each other at random.

**Script.** It exited with 1 before, and with 0 in three of three runs after. It depends on chance.

**Cost.** A recovery connects to every node once.

**Left.** A node that is down during the recovery cannot be asked. The numbers of lost versions are in [kb6-recover-and-leftover-create](kb6-recover-and-leftover-create.md).
