# After the upgrade, `purge` keeps a track that was replaced under 0.1.0

**State:** fixed

**Test:** `PurgeTest.purgeRebuildsAClusterOfTheFirstReleaseThatHasEditedASample`

Found by an independent model-run tester of the operator's tools. A track was replaced under 0.1.0, the cluster upgraded, and the old version ended. `purge` and `purge --verify` exited with 0, and a region's name from the old track was still in a live file.

**Cause.** 0.1.0 counted only lost text. The next release made up for that from the retained records, and forgot it when those ended.

**Tries.** The obvious fix, to store the count at the migration, is too late for clusters that have migrated already and lost the records. `TrackRecord.labelled` tells tracks of 0.1.0 from later ones, but says nothing of a sample whose tracks were all dropped.

**Fix.** One trace always stays: a sample that was edited has a record that began after it was added. So until a cluster has been purged, or has `counts_all_losses`, each such sample counts as unpurged. The first version made under the new rules stores that count and sets the flag, so later edits that lose nothing are not counted. A restore doubts an earlier release's backup in the same way.

**Script.** Exit 1 before, 0 after.

**Cost.** An upgraded cluster that has edited samples and was never purged rebuilds at its first `purge`, perhaps for nothing, and `--verify` fails until then.
