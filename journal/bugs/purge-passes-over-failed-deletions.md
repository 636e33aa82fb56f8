# A purge exits with 0 though a staged file could not be deleted

**State:** fixed

**Test:** `SweeperTest.sweepFailsWhileStagedFilesCannotBeDeleted`

Read in the code by an independent model-run tester of the operator's tools, and shown only by the test, which failed before.

**Cause.** A node that could not delete an upload, a template or a build's files logged that and forgot them. A purge lists only stored files.

**Fix.** The node remembers such folders. A purge or `--verify` deletes them again, and reports the node if that fails.

The same reader saw that deletions were not synced, so a power loss just after a purge could bring files back. The folders are synced now. `SweeperTest.sweepSyncsTheFoldersFromWhichFilesHaveGone` failed with either sync taken out.

**A regression.** An independent model-run tester of the fixes made `uploads` a volume of its own. The start could not delete that folder itself, so it was noted as left over. Each `purge --verify` then emptied it, live uploads too, and every purge failed. A folder that is used again is no longer noted. `SweeperTest` covers only the new method, which a start need not call. `SmallDiskTest.checkOfAPurgeSparesUploadsThatHaveAVolumeOfTheirOwn` mounts such a volume without root, and failed with the fix taken out.
