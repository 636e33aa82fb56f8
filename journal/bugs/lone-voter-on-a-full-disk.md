# A lone voter does not start again on a disk that another program has filled

**State:** fixed

**Test:** `SmallDiskTest.loneNodeStartsAgainThoughAnotherProgramHasFilledItsDisk`

Suspected by a model-run reviewer. On a real node, a restart worked with 8 MB, 1.5 MB and 300 kB free. With nothing free it answered no query until an operator had made room.

**Cause.** Every start begins a new Raft log, with a snapshot. [The room kept free](repair-fills-disks-and-locks-the-catalog.md) binds only this program.

**Fix.** A voter holds the room for a new log in the file `catalog/spare`, and deletes that when it cannot write its log. It makes the file again once the disk is no longer full. That also frees a running voter whose log has failed. The test mounts a small file system in a namespace of its own, so it needs no root; it failed before.

**Way not taken.** Answering queries from the saved state, without a log. That state may be old, and only a running catalog tells.

**Cost.** 2 MB and twice the saved catalog on each voter.

**Left.** The file helps once. A program that goes on writing takes that room too, and the operator must stop it.
