# Another's large change gets an upload or a build refused as too large

**State:** partly fixed

**Test:** `HeapRoomTest.uploadThatFitsOnceAChangeHasEndedMayTryAgain`; expected to fail: `HeapRoomTest.taskThatFitsOnceAnotherChangeHasEndedIsNotTooLarge`

A lead from the code, which a model-run reader showed on the budgets alone, and not on a cluster. Beside a change of 96 MiB, a task of 650 MiB got `TOO_LARGE`, which no client tries again. It fits once that change has ended.

**Cause.** The most that a task may have is the room less all changes that the node holds, since a change keeps its bytes until its build has ended. That is final only for the task's own change.

**Fix.** An upload belongs to no change yet, so it gets `OVERLOADED` if it would fit without them. The test failed before.

**Left.** A build's task does not know which of the node's changes are its own. Waiting could be for ever, since the other change may wait for this build's turn, and `OVERLOADED` would have a build that can never fit made again and again. Nothing is changed, and the same load works afterwards.
