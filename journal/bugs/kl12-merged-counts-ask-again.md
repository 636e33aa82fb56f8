# Counts through the merge tree take hundreds of calls on crowded nodes

**State:** not reproduced

It was probably fixed with [another bug](empty-node-fails-merged-counts.md).

**Test:** `ScatterPressureTest.callThatCrawlsIsAskedOfAnotherReplicaAndThenCancelled`, for the likely cause

Seen by an independent model-run tester of scale (KL12). On 72 nodes that shared seven cores, counts of 400 motifs took 14 to 31 s and 235 to 394 calls, against 4.5 s and 9 calls when nothing was asked again. Calls that another had beaten ran on, and they are now cancelled.

**What was tried.** The same nodes, data and count, on 17 cores with a load average of over 100 from other work. Eight counts went through two gateways, and all were right.

| counts | seconds | calls of the gateway |
| --- | --- | --- |
| the first three, on cold nodes | 7.5, 3.0, 3.3 | 76, 146, 55 |
| the next five, all through the tree | 2.2 to 2.8 | 8 |

So a cold gateway still asked some ranges twice, but no count took long for it. This is one run, with more cores than the finder had, and we did not run 0.2.0 beside it. Cut links, zones and counts by seek are still untried at this size.
