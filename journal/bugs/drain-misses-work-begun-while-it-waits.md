# `drain` says "can be stopped" of a node whose listing began while it waited

**State:** fixed

**Test:** `DrainTest.drainWaitsForALongRequestThatBeganOnceTheNodeWasEmpty`

An independent model-run tester of the fixes found it. A drained node that was already empty took a second listing. `drain` returned when the first had ended, and stopping the node broke the second.

**Cause.** `drain` waited for work older than the moment when the node became empty. That is right for work that reads its ranges. Work that it serves needs it whenever that began.

**Fix.** A node that has had any request under way for over a second is still needed. That covers uploads and restores as well, which hold no state. The test failed before.

**Ways not taken.** Waiting for every request would never end under steady traffic. Refusing new requests would break a client whose only URL is that node, which 0.2.0 goes on serving.

**Left.** A request in its first second, or one that begins after `drain` has returned, has only the 10 s that a node gives before it stops.
