# `backup` fails once the samples' records pass 32 MiB

**State:** fixed

**Test:** `CopiesTest.backupOfMoreRecordsThanOneCommandHoldsIsRestored`

Found by an independent model-run tester of the operator's tools. With 2,250 samples of 16,000 characters each, all accepted, `backup` said "This is not a seqshard backup."

**Cause.** The manifest was read up to 32 MiB, the size of a catalog command, because a restore put it all in one. Raising that limit alone would have made backups that cannot be restored.

**Fix.** A restore sends its records in commands of 4 MiB. They lie in the catalog at version 0, which shows none of them, until the last command makes the version; the end or takeover of the build drops them. A change of the retained versions would drop them too, so the last command says how many it expects. The manifest may have 512 MiB, and is written and hashed as a stream.

**Script.** Exit 1 before, 0 after. With 9,000 such samples it passed too, on nodes with the default heap.

**Cost.** One more catalog command. The backup's format is the same.
