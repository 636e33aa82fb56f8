# Drain does not wait for a restore, nor for a load between its tries

**State:** fixed

**Test:** `DrainedTransferTest.drainWaitsForARestoreWhicheverNodeServesIt`, `DrainTest.drainWaitsForALoadThatPausesBetweenItsTries`

An independent model-run tester saw it in the code. `drain` said that a node could be stopped while a restore was putting files there. A restore outlasts the loss of one holder of a range, but after that of both it starts again from its first byte.

**Cause.** A drain goes by the states that running work holds, and a restore held none. Waiting for a node's own long requests covered only the node that the client talks to.

**Fix.** A restore holds a state for as long as it has the build. A load or a purge holds none between its tries, on purpose: clean-up must free the room that it waits for. `drain` returned in such a pause, while the node had uploads and finished tasks that would have been lost. It now also waits for a registered build that began before the node was empty, unless its builder is down. The second test failed before.

**Cost.** Nothing is cleaned up meanwhile. A restore that starts within half a minute of a refused one of another backup must fit beside what that one left, or be run again.
