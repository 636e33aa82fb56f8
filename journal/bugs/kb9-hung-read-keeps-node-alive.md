# A node whose reads hang stands still and does not end

**State:** fixed

**Test:** `WatchdogTest`

Known from the project's own fault runs, and shown by an independent model-run tester of durability: with reads of the stored files held up for 60 s, the node answered nothing and did not exit. Queries to the other nodes were all answered.

**Cause.** A thread that waits for a mapped page cannot reach a safepoint. So the JVM cannot halt, and its next collection stops every Java thread, the disk watch among them.

**Fix.** Each node starts a `bash` script, which the disk watch feeds a line a second. When the lines stop, the script ends the node, but only if all of this holds:

| condition | spares |
| --- | --- |
| one thread stays in one uninterruptible wait, without waking once, for the rest of the 25 s and at least 5 s | a crowded machine, a long collection, swapping, a slow disk |
| the process is not stopped, and the script counts its own looks and not the clock | a paused node or machine |
| more than half of up to eight other nodes say that their disks work, early in the wait and at its end | [a stall of shared storage](kb19-shared-stall.md) |

A small JVM of its own asks the other nodes. The script ends the node with SIGILL, which the JVM handles without a safepoint, and which gives exit code 1 now that core dumps are off. If that has not worked after 10 s, it kills.

**Shown on three real nodes,** with reads held up through FUSE. The node ended about 36 s after its disk hung, with code 1. No node ended after a pause of 40 s, with or without its script, or after 40 s at idle priority on a core with eight busy loops. Swapping was not tried.

**Tries.**

- The JVM's safepoint timeout and a timer signal were weighed and not built. Both go by the clock, so a paused node could die on waking.
- The first script was fed by a thread of its own, and always counted 25 s afresh. It never acted within the 60 s: the JVM had run on in part until the disk watch tried to halt it. The tester's script passed all the same, since that halt went through once the disk was back. Only the time in the node's log showed it.

The earlier test stood still in `sleep`, which no kernel shows as a wait for a disk. The new one waits uninterruptibly, and the earlier one is now the case that must not be ended.

**Cost.** One process a node, with 0.5 MB of its own and about 0.01 s of CPU a minute. A node that crashes exits with 1 and leaves no core dump. One that the script ends leaves the JVM's `hs_err` report in its working folder.

**Left.** The kernel keeps a process, and its sockets, until the disk lets go of its last thread. A node stays as it is if Java itself lies on the disk that hangs and is not cached, or if the file system's waits can be interrupted.
