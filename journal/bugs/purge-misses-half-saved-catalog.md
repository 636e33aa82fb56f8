# A purge misses a copy of the catalog that a crash left half saved

**State:** fixed

**Test:** `NodeFolderTest.startDeletesTheCatalogThatACrashLeftHalfSaved`

An independent model-run tester of the operator's tools killed a node as it saved the catalog. Much later `purge` and `purge --verify` exited with 0, while a temporary file still held the purged sample's name, tags and attributes.

**Cause.** A file is replaced through a draft with a random name, which only the writer deleted.

**Fix.** A node deletes the drafts in `catalog/` as it starts, under its folder's lock. That also takes those that earlier releases left.

**The same mistake elsewhere.** Raft snapshots are written in the same way, but into a seat's folder, which is deleted whole after a restart. The other files that are written so name no sample. One fixed name for each draft was weighed: it would not reach old ones, and two commands that write one file would share it.
