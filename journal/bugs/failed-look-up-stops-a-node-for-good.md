# A fault that passes stops a node for good

**State:** fixed

**Test:** `NodeCommandTest.failedLookUpIsNoMistakeInTheOptions`, `FolderLockTest.folderThatIsStillInUseIsAFailureThatMayPass`, `NodeCommandTest.secretThatCannotBeLookedUpIsNotTakenForMissing`

An independent model-run tester saw it in the code. A node whose `--host` or `--bind` did not resolve exited with 2, which the systemd unit takes for a mistake in the options. A name service that was late at boot would have kept every node down.

**Cause.** The JDK gives one exception for a misspelt name and for a name service that does not answer, and the node took it for the first.

**Fix.** It exits with 4, as it does when it cannot listen, and systemd starts it again.

**The same mistake elsewhere.** A node also exited with 2 if its last process still held the folder after 5 s, as one does that waits for a disk. That is 4 now. And an independent model-run tester of the operator's tools saw a node whose disk gave errors say that it had no secret, and exit with 2: `Files.exists` is false for a look-up that fails. With `--create` it would have tried to make a new one. That is 1 now. `backup --update` asked for its label in the same way, and now refuses; `BackupTest.labelThatCannotBeLookedUpIsNotTakenForMissing` failed with that taken out.

**Cost.** A misspelt name is tried every 2 s, with its message in the log each time.
