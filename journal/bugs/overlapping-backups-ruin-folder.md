# Two `backup --update` runs that overlap ruin the folder

**State:** fixed

**Test:** `BackupTest.folderIsUsedByOneBackupOrRestoreAtATime`

Found by an independent model-run tester of the operator's tools. A slow update was overtaken by the next. Both exited with 0, each deleted the files that its own manifest lacked, and no version could be restored.

**Fix.** A backup locks the folder's `README` before it looks at anything, and only the holder of that lock, a `BackupFolder.Writer`, can list sound files or receive. A restore takes the same lock, shared. Whoever comes second is refused with exit code 2. The system ends the lock with its process.

**Tries.** A lock file of its own would be missing from older backups, and could not be made on read-only media. Locking `README` has a trap: closing any descriptor of a file ends the process's lock on it, so the mark is read through the locked channel. It is also written in place now, since two first runs that each renamed a new one would have locked different files.

**Script.** Exit 1 before, 0 after.

**Cost.** A backup needs a file system with locks. A restore does not.
