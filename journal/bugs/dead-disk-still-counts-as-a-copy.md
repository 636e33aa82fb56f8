# A node whose disk has died stays a replica

**State:** fixed

**Test:** `DiskWatchTest.diskThatOnlyGivesErrorsCountsAsDead`

Found by an independent model-run tester of durability. One node's file system was shut down, so that everything gave EIO. After 120 s it was still a replica, `status` and `check` were clean, and a second disk's loss lost the sample.

**Cause.** `DiskWatch` took an error for a sign of life, since it looked only for hangs. `check` [believed the cache](check-misses-damage-under-cache.md).

**Fix.** Only a probe that succeeds counts as an answer. So loads go round the node after 4 s, `status` names it after 10 s, and it ends after 25 s, whereupon its ranges are repaired. A full disk and a lack of descriptors are no death. Java gives no error number and the message follows the locale, so the watch asks instead whether the disk has room and whether `/dev/null` opens.

**Tries.** Keeping the probe open would rule out a lack of descriptors, but would go on probing a file that has since been covered or replaced.

**Script.** Exit 1 before, 0 after. A first run after the fix could not start its nodes in time on a crowded machine.

**Left.** A disk that is both full and failing, and not read-only, is found only by the scrub or `check`.
