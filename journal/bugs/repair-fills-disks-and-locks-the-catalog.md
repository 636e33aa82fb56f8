# A repair fills the disks, and the catalog can then never restart

**State:** fixed

**Test:** `FileStoreTest.fileThatWouldTakeTheRoomKeptFreeLeavesNothingUnlessItReplacesOne`, `SmallDiskTest`

An independent model-run tester of the operator's tools found it. One of three nodes was away, and the repair filled the other two disks. At its next segment the log failed on both, and no change was taken again. After a restart of all three, with all their data, no query was answered either.

**Cause.** A voter needs 16 MB to take a seat, and only a running catalog lets a node delete a file. Nothing kept stored files from taking that room. A load or a purge that fills the disks is the same mistake.

**Fix.** A stored file gets its name only if the disk then still has the room for a restart. Otherwise it is dropped, as on a full disk. Unfinished files may use that room for a moment, but a start deletes those first. The tests came later, and fail with the rule taken out, as do those of the audit log and of the restart below. The tester's script, which needs disks of its own, failed before. It now exits with 2, because it waits for a disk to be filled, and 17 MB stay free.

**Ways not taken.** A file of ballast alone would not do, since the repair would take its room within seconds. Refusing only repairs would leave loads.

**Cost.** Some 18 MB of each disk, and twice the saved catalog.

**Left.** Other programs have [their own entry](lone-voter-on-a-full-disk.md). The temporary files of builds and queries may take the room while they run: a purge that is short of room needs it.

**The first fix left too little.** An independent model-run tester of it ran 900 long queries, whose audit lines took 3.5 MB and so brought the disks under the 16 MB. Now the audit log stops at the same line (`AuditLogTest.linesDoNotTakeTheRoomKeptFree`). And the 16 MB are asked only of a node that is invited into a running group, where another can take its place. A restart of everything takes just the room that it uses, so those 16 MB are slack for the Raft log.

**Uploads were missed.** On a lone node, uploads that no change named filled the disk to its last byte. When its log's segment ended, the node took no change any more, and `remove` had no answer in 150 s. Uploads, their second copies and templates now stop at the line too.
