# `drain` calls a node empty on the word of one that is cut off

**State:** fixed

**Test:** `DrainTest.nodeThatWasNeverHeardOfIsNotCalledEmpty`, `DrainTest.drainWaitsForWorkThatMayStillReadFromTheNode`

Found by an independent model-run tester of the operator's tools. `drain` polled `/v1/status`, which answers without a quorum. A node that was cut off had never heard of the drained one, and "all of no nodes are empty" is true. The command exited with 0 while the node had its ranges.

**Fix.** `GET /v1/drain` answers only with a quorum, and from a state no older than the drain. A name that the catalog has never had is an error. The command also waits until no node holds a state from before the node was empty, since a running query or backup may still read from it, unless [the new replicas have all its files](running-query-keeps-old-replicas.md). A node that is down is not waited for in that way.

**Script.** Exit 1 before, 0 after.

**Cost.** `drain` lasts until the queries, loads and backups that were running have ended. One more HTTP call.
