# A node whose disk has died stays a replica

**State:** fixed

**Test:** `DiskWatchTest.diskThatOnlyGivesErrorsCountsAsDead`, `diskThatIsFullAndFailsCountsAsDead`, `diskThatOnlyRefusesForLackOfRoomIsAlive`

Found by an independent model-run tester of durability. One node's file system was shut down, so that everything gave EIO. After 120 s it was still a replica, `status` and `check` were clean, and a second disk's loss lost the sample.

**Cause.** `DiskWatch` took an error for a sign of life, since it looked only for hangs. `check` [believed the cache](check-misses-damage-under-cache.md).

**Fix.** Only a probe that succeeds counts as an answer. So loads go round the node after 4 s, `status` names it after 10 s, and it ends after 25 s, whereupon its ranges are repaired. A full disk and a lack of descriptors are no death. Java gives no error number, so the watch goes by the system's words for a full disk, and by whether `/dev/null` opens.

**Tries.** Keeping the probe open would rule out a lack of descriptors, but would go on probing a file that has since been covered or replaced.

**Script.** Exit 1 before, 0 after. A first run after the fix could not start its nodes in time on a crowded machine.

**The first fix** asked the disk whether it had room, since the words then followed the locale. So a disk that was both full and failing passed for sound, and one past a quota for dead. The launcher now sets English. The two tests of that failed before; they use files of `/proc` and `/dev` that give those errors.
