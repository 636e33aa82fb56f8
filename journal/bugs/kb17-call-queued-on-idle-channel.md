# A call that is made as its channel goes idle is not woken

**State:** fixed

**Test:** `IdleRaceTest.idleChannelWithAnUnansweredCallIsWoken`

A model that read the use of gRPC forced it in 4 of 2,368 races: see [the second reading](../second-reading.md).

**Cause.** gRPC wakes an idle channel for a queued call only if nothing else was in use.

**Fix.** `Peers` counts each connection's unanswered calls, and every 2 s wakes an idle channel that has any. Waking after every `enterIdle` was rejected, since all nodes would then connect at once to one that has returned. The same timer is now guarded, so that no exception ends it; nothing is known to throw there, and that has no test.

**Left.** The test shows the waking. The race itself was not forced again.
