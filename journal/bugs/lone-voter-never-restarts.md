# One or two voters wait at a restart for nodes that are gone for good

**State:** fixed

**Test:** `OwnPastTest.loneVoterDoesNotAwaitADrainedNode`, `nodesThatARecoveryGaveUpAreNotAwaited`, `CatalogStateTest.drainedNodeIsLetGoEvenIfNoListOfFormerNodesHasIt`

An independent model-run tester of the fixes found it. No release had it. A cluster that had been drained to one node, or recovered with one, did not start again without `--recover`, which left out a million numbers each time.

**Cause.** [So few voters may all be rolled back](rolled-back-founder.md), so they wait for every node that may have voted since. The only exception was the list of former nodes. But a drained node stays listed for a while, one that `--recover` gave up stays for good, and release 0.2.0 kept no such list.

**Fix.** One question, `CatalogState.hasLetGo`, is put to the saved state and to the log. It holds for a node that is draining, has not joined since a recovery, or has left. A recovery notes the silent seeds as former nodes. For 0.2.0 the trace of a drain in the table of late changes counts.

**Tries.** A flag on each node that was given up was planned, but the leap of the index already tells, and for recoveries of earlier releases too. The first test of the drain passed without the fix, since it stopped the node before that had saved its state.

**Script.** Three cases on real nodes: drained, recovered, and drained under 0.2.0 and then upgraded. The first did not start before the fix, where the run ended. All three start after it.

**Left.** Release 0.1.0 kept no trace of a node that it drained and removed. If that is still in `--join`, one or two voters wait for it, and their log says to take it out. Nothing tells such a folder from one that was rolled back. The table of late changes has 256 slots, so by a clash a seed that never joined may not be awaited.
