# A restore through a nearly full node is sent again for a minute, and tries no other

**State:** fixed

**Test:** `FullDisksTest.restoreTurnsToAnotherNodeIfTheOneThatItWasGivenIsFull`, `restoreIsSentOnlyOnceToEachFullNode`

An independent model-run tester of the fixes suspected it. With the one URL of a node that had 1.5 MB free, `restore` failed after 63 s, though two other nodes had room. An earlier build had failed after 8 s. Another tester saw a node fill with its own share, and the restore then refused as too large for the cluster.

**Cause.** A backup passes through the disk of the node that takes it. [The rule for full disks](change-that-does-not-fit-the-disks.md) knew two answers: try again, and never try again. A node that was full from the start gave the first, so the whole backup was sent over and over. One that filled later gave the second, so no other URL was tried.

**Fix.** A third answer, `own_disk`: not here, but perhaps elsewhere. The client tries each such node once, four at most. If the given nodes are all full, `restore` turns to the cluster's others, as `load` does.

**Cost.** A backup that fits no node is sent up to eight times before it is refused.
