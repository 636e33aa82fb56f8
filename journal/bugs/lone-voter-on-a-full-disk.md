# A lone voter does not start again on a disk that another program has filled

**State:** partly fixed

**Test:** `SmallDiskTest.loneNodeStartsAgainThoughAnotherProgramHasFilledItsDisk`; expected to fail: `SmallDiskTest.loneNodeStartsAgainThoughAnotherProgramHasTakenItsSpareRoomToo`

Suspected by a model-run reviewer. On a real node, a restart worked with 8 MB, 1.5 MB and 300 kB free. With nothing free it answered no query until an operator had made room.

**Cause.** Every start begins a new Raft log, with a snapshot. [The room kept free](repair-fills-disks-and-locks-the-catalog.md) binds only this program.

**Fix.** A voter holds the room for a new log in the file `catalog/spare`, and deletes that when it cannot write its log. It makes the file again once the disk is no longer full. That also frees a running voter whose log has failed. The test mounts a small file system in a namespace of its own, so it needs no root; it failed before.

**Way not taken.** Answering queries from the saved state, without a log. That state may be old, and only a running catalog tells.

**Cost.** 2 MB and twice the saved catalog on each voter.

**Left.** The file helps once. A program that goes on writing takes that room too, and the operator must stop it. The node then goes on by itself. No small fix was seen: a new log needs a lock, a term and a snapshot on the disk before the old log may go.

With an empty catalog and no spare, a node started with 16 KiB free, and not with 4 KiB or none. So the open test loads nothing: what a start deletes of a load could be room enough, and the test would pass by chance.
