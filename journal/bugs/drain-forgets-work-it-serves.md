# `drain` says "can be stopped" of a node that is serving a query

**State:** fixed

**Test:** `DrainTest.drainWaitsForWorkThatTheNodeItselfServes`

An independent model-run tester of the fixes read a long listing slowly from a node, and drained that node. `drain` returned after 7 s, and stopping the node broke the transfer.

**Cause.** [An earlier fix](running-query-keeps-old-replicas.md) let `drain` ignore running work while no file has been replaced. That is right for work that only reads the node's ranges, but not for the queries, exports and backups whose clients talk to it.

**Fix.** `drain` also asks the node for the oldest state that its own work holds, and waits until that is from after the node was empty.
