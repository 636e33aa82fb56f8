# A load that starts during a restore keeps the old halo

**State:** fixed

**Test:** `CopiesTest.uploadsFromBeforeARestoreOfOtherSettingsAreSentAgain`, `commitIsRefusedIfTheSettingsHaveChangedSinceItsBuildLooked`

Found by an independent model-run tester of the operator's tools. A track was uploaded while a backup with `--halo 100000` was being restored, and committed after it. A join by `near` then gave 128 rows of 384, for good.

**Cause.** A track is dealt into bins with the halo of that moment, and nothing recorded it. The bin radius of a genome had the same gap.

**Fix.** Each receipt has both settings. A build first compares them with its parent's, and reports those that differ as lost, so the client sends them again. The commit names the settings that the build went by, and the catalog refuses it unless they are its own. That rule came later: only a restore changes settings, and it needs the one build too, so no case is known that gets past the first check. Its test swaps the catalog's state just before the commit, and failed without the rule.

**Script.** Exit 1 before, 0 after.

**Tracks already stored** stay wrong until they are loaded again. Each list of regions records its halo, so `check` now names them (`CopiesTest.checkNamesTracksThatWereStoredWithTooSmallAHalo`).
