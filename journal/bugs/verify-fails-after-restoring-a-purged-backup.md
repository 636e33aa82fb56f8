# `purge --verify` fails after the restore of a purged backup

**State:** fixed

**Test:** `SweeperTest.restoredBackupOfAPurgedClusterHasNothingToPurge`

Read in the code by an independent model-run tester, and shown only by the unit test. A restore counted every sample id that its version does not show as unpurged, though the manifest said that a purge had erased them. So `--verify` failed, and `purge` rebuilt everything for nothing. Under the new rules a restore believes the manifest.
