# `check` waits for a paused node without end

**State:** fixed

**Test:** `CopiesTest.checkDoesNotWaitForANodeThatIsLost`

Read in the code by a model-run reviewer, and shown only by the unit test. `ClusterCheck` waited for each node with no deadline, while holding a state, which stops clean-up everywhere.

No deadline fits, since reading all files may take hours. It now gives up on a node once that is lost, and reports it as not checked. The rule of file copies, which give up after 2 s of silence, was not reused: a crowded node would fail a check that it is still working on.
