# When a client gives up on a node

A commit or a query may rightly take minutes, so a time limit on the call cannot tell a paused node from a busy one. The client instead polls `/health` while a call waits, and gives up after a silence.

The first rule was 2 s for the first node tried and 10 s for each other, and any failed poll ended every call to that node. On a shared 32-core machine at a load average of 80, 3 of 1,744 queries then failed with "Lost contact" although their node was up. The cause was not captured and the failure did not recur. The first guess was a stale keep-alive connection. Reading the code showed three other ways to get it:

| flaw | now |
| --- | --- |
| A node that was given up on after 2 s was never asked again, even if all the others were down. | It gets a second turn of 30 s, unless another node has given a reason, such as missing ranges. `ClientTest` holds this case. |
| One failed poll ended all calls. | Only a refused connection does. Any other failure is more silence. |
| A stall of the client itself counted as the node's silence. | Silence is counted in ticks of the client's timer. |

Never giving up on the last node was considered and not built: a script with one URL would hang for as long as that node is paused. The message for a broken connection now carries its cause, so that a recurrence can be told from silence.

## A node whose disk hangs

Such a node answers pings and `/health`, so no one gives up on it. Every build that it takes part in waits, and so does every later load.

| option | judged |
| --- | --- |
| report the stall in heartbeats, so that the node counts as down | It mends itself. But the node must also give up the catalog's lead, its builds and its clients, and each of those steps may touch the disk. Not built. |
| a time limit on each call | A build may rightly take an hour. Not built. |
| **end the process** | One step, after which all is as after a kill. It needs a supervisor or an operator to start the node again, and a stall of storage that all nodes share ends them all. |

The probe overwrites one byte and syncs no metadata, so it should not queue behind a merge's unwritten data. The limit is 30 ticks of a timer, so a paused process does not trip it. A hung *read* of a mapped file defeats it: the reading thread never reaches a safepoint, so the whole JVM stands still at the next collection, and acts as a paused node. The independent check showed that with a stopped FUSE mount. In the harness, with a frozen file system under a follower and under the leader, each node ended, and no change and no query to another node failed.
