# A backup breaks off when all sources of its present file are drained

**State:** fixed

**Test:** `DrainedTransferTest.backupOutlastsTheDrainOfAllSourcesOfItsPresentFile`

An independent model-run tester saw it in the code. Both replicas of a range were drained and stopped while a backup was at one of its files, and the backup failed with "No other node has file".

**Cause.** A drain counts on work finding the new replicas, but a backup looked them up only at the start of each file. A client that stops reading can stay in one file for any time.

**Fix.** When all sources have failed, they are looked up again, and new ones carry on at the same byte.
