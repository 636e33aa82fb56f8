# A node that is cut off as it commits holds the command for over 45 s

**State:** fixed

**Test:** `ClientTest.changeLeavesANodeThatIsCutOffOnlyForOneThatIsNot`

An independent model-run tester of the core found it. One of five nodes lost its links to the others just as its build ended, and the client could still reach it. A load of 3 s then stayed with that node for 38 to 47 s. The outcome was told rightly.

**Cause.** A node tries for 30 s to get a command to the leader, and then some more to end its build. Meanwhile it passes its health check and says that it is at work on the call, so the client stayed.

**Fix.** The client asks about a change every 10 s anyway. It now leaves a node that twice in a row has no quorum while another node is ready. The next try has the same id, so the change is made once. The test timed out before.

**Why not in the node.** It cannot tell its own loss of the voters from everyone's, when waiting is right. A shorter wait there would turn slow elections into unknown outcomes.

**Left.** A program that calls the HTTP API itself still waits about 40 s for that node's `OUTCOME_UNKNOWN`, unless it watches `/ready` too.
