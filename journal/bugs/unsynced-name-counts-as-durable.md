# A file whose name could not be synced counts as a copy

**State:** fixed

**Test:** `FileStoreTest.fileWhoseNameCouldNotBeSyncedIsNotHeld`

Read in the code by a model-run reviewer, and shown only by the unit test. `PendingFile.publish` renames a file and then syncs its folder. If that sync failed, or was still running, the next fetch found the file, checked its content, and promised it as durable.

**Fix.** `FolderSync` knows the names that are not synced yet, and a file is not held until its name is. Deleting it instead could have removed a durable copy that it had just replaced. A store also syncs the folders above its own at its start, since the node's folder may be new.
