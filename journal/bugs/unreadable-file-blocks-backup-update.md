# One unreadable file blocks every update of a backup

**State:** fixed

**Test:** `BackupTest.updateReplacesFilesThatCannotBeRead`

An independent model-run tester saw it in the code. `backup --update` exited with 1 at the first file that gave a read error, each time, though the cluster had that file.

**Cause.** Only a file that could be read and had other content counted as damaged.

**Fix.** A file that cannot be read is copied again too. An unreadable `backup.json` still stops an update, since nothing else says whose backup it is, but the message now says that and no longer asks for a repeat.
