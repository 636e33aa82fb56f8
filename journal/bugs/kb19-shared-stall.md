# A stall of shared storage ends every node

**State:** fixed

**Test:** `DiskWatchTest.silenceThatOtherNodesShareIsNotCounted`, `StallsTest`

Admitted in the manual, and shown by an independent model-run tester of the operator's tools: three nodes on one file system, frozen for 32 s, all exited with 1.

**Cause.** The rule that ends a node after 25 s looked at no other node's disk, though the rule for 4 s does.

**Fix.** A node whose disk has been silent for 4 s asks up to eight others, including those that seem down. While at least half of those that answer are silent too, the 25 s start afresh. So a node is not ended either in the moment when the others have recovered and it has not. `status` names the disks meanwhile.

**Script.** Both checks of the stall held after the fix. Its third check is about a dead voter, another bug.
