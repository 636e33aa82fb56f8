# A load that starts during a restore keeps the old halo

**State:** fixed

**Test:** `CopiesTest.uploadsFromBeforeARestoreOfOtherSettingsAreSentAgain`

Found by an independent model-run tester of the operator's tools. A track was uploaded while a backup with `--halo 100000` was being restored, and committed after it. A join by `near` then gave 128 rows of 384, for good.

**Cause.** A track is dealt into bins with the halo of that moment, and nothing recorded it. The bin radius of a genome had the same gap.

**Fix.** Each receipt has both settings. A build first compares them with its parent's, and reports those that differ as lost, so the client sends them again. Only a restore changes settings, and it needs the one build too, so nothing can come between that check and the commit. That is why the catalog has no rule of its own for this.

**Script.** Exit 1 before, 0 after.

**Tracks already stored** stay wrong until they are loaded again. Each list of regions records its halo, so `check` now names them (`CopiesTest.checkNamesTracksThatWereStoredWithTooSmallAHalo`).
