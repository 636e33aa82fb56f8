# A node whose reads hang stands still and does not end

**State:** open

**Test:** `HungDiskTest.nodeEndsIfAReadHangs`

Known from the project's own fault runs, and shown by an independent model-run tester of durability: with reads of the stored files held up for 60 s, the node answered nothing and did not exit. Queries to the other nodes were all answered.

**Cause.** A thread that waits for a mapped page cannot reach a safepoint, so the next collection stops every Java thread, the disk watch among them. The test shows that mechanism with a critical native call in place of the page; its twin, with an ordinary call, ends as it should.

**Why it is open.** Whatever ends the process must not be Java code in it. These ways were weighed, and none was built:

| way | trouble |
| --- | --- |
| `-XX:+AbortVMOnSafepointTimeout` | It goes by the clock, so a node that is paused just as a safepoint begins would die on waking. |
| a timer signal, renewed each second | Every paused node would die on waking. |
| a watchdog process, or systemd's | It can only kill, so the exit code is not 1. It cannot ask the other nodes either, so a stall of shared storage would [end them all](kb19-shared-stall.md) again. |

Each trades this for nodes that die by themselves. As it is, the node is like a paused one: it is lost after 20 s, its ranges are repaired, and it returns with its disk.

**A watchdog was then built, and taken out again** (`2c79225` has it). Each node started a `bash` script and fed it a line a second. When the lines stopped, the script looked for a thread in one unbroken uninterruptible wait, counted its own looks and not the clock, had a small JVM ask the other nodes about their disks, and ended the node with SIGILL, which gives exit code 1. On three real nodes the hung one ended after about 36 s, and none ended after a pause or on a starved core. A first version, fed by a thread of its own, never acted, though the tester's script passed with it.

An independent model-run tester of that fix found three faults within half an hour:

- It ended a node whose disk was slow but answered every call within 20 s, since it added the age of the write probe to a later read. That showed in one run of two.
- When reads hung on all nodes and writes went on, it ended the busiest node, since the others judge their disks by writes. That showed once, and not with four nodes.
- It passed the cluster's secret in its environment, and a secret with a NUL byte was then written to the log.

The first and last are easily mended. The second needs every node to probe reads of its own files, and would not be the last: the script has to guess from outside whether a stall is this node's alone. A node that dies by itself is worse than one that stands still while the cluster goes round it, so the fix was undone. What it [showed of the disk watch](shared-stall-of-reads.md) stays mended.
