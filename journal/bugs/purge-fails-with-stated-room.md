# `purge` fills the disk and fails with the room that the manual asked for

**State:** fixed

**Test:** `PurgeTest.purgeThatMayBeShortOfRoomTakesLittleMoreThanTheIndexThatItMakes`, `PurgeTest.purgeThatSavesRoomMakesTheSameIndex`, `PurgeTest.purgeThatSavesRoomOutlivesADeathAndThenATryThatFails`

An independent model-run tester of the operator's tools left 1.3 copies of the index free, where the manual asked for one. `purge` filled the disk, tried for a minute and exited with 4. With ample room it took 1.9 copies. At first only the manual's figure was raised.

**Cause.** That of [the migration](migration-stuck-with-stated-room.md): each suffix entry is on the disk twice before the commit, staged and sorted. The migration drops the old array first, but queries go on during a purge and need it.

**Fix.** A purge asks every node for its room, and adds up nodes that share a disk. If one has under three times its share free, or has ranges and does not answer, the array is made in passes. The first stages one entry in 64, by which the ranges are cut and placed, 16 at least. Each later pass stages the entries of a sixteenth of the ranges, sorts them, and has the nodes delete and unmap what it staged. Idle nodes take no tasks, since they would keep the files. A task whose staged files are gone is forgotten, so a later try stages again and takes up the ranges that are sorted.

**Not chosen.** Passes over parts of the text would read it only once, but leave each range with many files, whose merge would begin while the disk is fullest. Passes that each take a third of what is left are fewer, but bound only the sum over all nodes.

**On real nodes.**

| nodes | index | free | taken before | taken now |
| --- | --- | --- | --- | --- |
| 1 | 74 MiB | 96 MiB | all, and failed | 75 MiB |
| 4 on one disk | 559 MiB in all | 1.2 copies | not run | 538 MiB |
| 4 on their own | 92, 92, 53 and 53 MiB | 110 MiB each | not run | 58, 54, 93 and 99 MiB |

The first test now has its nodes report 1.3 copies free, as the finder's disk did. Its bound is the same. It judges the sum over nodes that share a disk; disks of their own were tried only on real nodes. A silent node was at first taken for a roomy one, and the test then saw 1.9 copies taken.

**Cost.** With short room the text is read about 17 times. On four nodes the suffix array of 48 Mb took 8 s, against 4.4 s in its first load. With ample room nothing changes.

**Left.** A purge places its ranges anew, on the nodes that hold least. So a node needs room for the fullest node's share, not its own: with 1.2 times its own on each of the last four, the purge failed.
