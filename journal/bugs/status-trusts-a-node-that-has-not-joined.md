# `status --wait` calls the cluster whole while an emptied node has no file

**State:** fixed

**Test:** `ClusterStatusTest.nodeThatHasNotJoinedOrIsLostHoldsNoCopy`

An independent model-run tester of the operator's tools gave three nodes new disks, one at a time, each only after `status --wait` had exited with 0. It did so 3 s after a start, when the node had no file. The next node was emptied, and a third of the ranges were gone for good.

**Cause.** A node opens its port for other nodes up to a second before it tells the catalog what its disk holds. `status` took any answer at that address for the replicas that the catalog listed under the name. It polls quickly, so it hit that second nearly every time.

**Fix.** A report names its run, and counts only if the catalog lists that run. Both cases of the test failed without it.

**The same mistake elsewhere.**

- A node that answers calls but can make none was "up", though the voters had lost it. It is now down after 20 s, as it is for repairs.
- A voter that has started again and is not yet admitted is a problem, so a rolling restart does not stop the next one too early. This part has no test of its own.
- The exit code came from one poll and the printed table from a later one, so they could disagree. Both now come from one.
- `check` reads every file on the node itself, so it was not deceived.

**Cost.** The report between nodes has a new field.
