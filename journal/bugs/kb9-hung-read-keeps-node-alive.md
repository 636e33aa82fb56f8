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
