# A stall of shared storage that holds up reads ends nodes

**State:** fixed

**Test:** `StallsTest.silenceIsSharedWhileNoOtherNodeAnswers`, `StallsTest.comparisonThatIsHeldUpCountsAsStuckUntilItEnds`, `HungDiskTest.nodeWaitsWhileItCannotCompareItsDisk`

Found while checking that [a watchdog](kb9-hung-read-keeps-node-alive.md), since taken out, spares such a stall. With reads and writes held up for 60 s on all three nodes, two exited when the disks came back. The disk watch had ended them, not the watchdog.

**Cause.** [The earlier fix](kb19-shared-stall.md) was tried with writes only. Reads that hang can hold every carrier of virtual threads, so a node could neither ask the others nor be answered by them. No answer counted as "only my disk is silent".

**Fix.** The question runs on platform threads, and a node waits while most of those asked do not answer. With only that, one node of three still ended, probably since a JVM that waits for a safepoint can hold up the question and not the watch. So the watch also waits while a comparison is over 10 s old.

**Cost.** A node whose disk hangs while most other nodes are down or out of reach now waits instead of ending.

**Tests.** `HungDiskTest` failed when the watch ignored a stuck comparison. It begins its comparison itself, so `StallsTest` now holds up a real one, and failed when none was noted. Both failed when a comparison stayed stuck after its end.
