# A purge exits with 0 though a staged file could not be deleted

**State:** fixed

**Test:** `SweeperTest.sweepFailsWhileStagedFilesCannotBeDeleted`

Read in the code by an independent model-run tester of the operator's tools, and shown only by the test, which failed before.

**Cause.** A node that could not delete an upload, a template or a build's files logged that and forgot them. A purge lists only stored files.

**Fix.** The node remembers such folders. A purge or `--verify` deletes them again, and reports the node if that fails.

The same reader saw that deletions were not synced, so a power loss just after a purge could bring files back. The folders are synced now. `SweeperTest.sweepSyncsTheFoldersFromWhichFilesHaveGone` failed with either sync taken out.

**A regression.** An independent model-run tester of the fixes made `uploads` a volume of its own. The start could not delete that folder itself, so it was noted as left over. Each `purge --verify` then emptied it, live uploads too, and every purge failed. A folder that is used again is no longer noted. `SweeperTest` covers only the new method, which a start need not call. `SmallDiskTest.checkOfAPurgeSparesUploadsThatHaveAVolumeOfTheirOwn` mounts such a volume without root, and failed with the fix taken out.

**A regression of that.** The next tester had the disk refuse the deletion of an old upload during a start. Nothing was noted then, so `purge` and `--verify` passed beside a removed sample's genome. A start now deletes what is within `uploads`, one by one, and notes each that stays; their names are never used again. The tester proposed just that. It spares `lost+found`, which on a volume of its own would have failed every purge again. `SweeperTest.sweepFailsWhileStagedFilesCannotBeDeleted` has the case, and failed with the noting taken out.

**And one of that.** Listing `uploads` followed a link, so with `uploads` linked to a shared folder a start emptied that folder. An independent model-run tester of the fix showed it. A start now deletes such a link, as 0.2.0 did, and spares hidden names such as `.snapshot` too. `SweeperTest.startDeletesNothingBehindALinkInPlaceOfUploads` failed before. The sparing has no test. Deleting only the names that a node makes was not chosen, since a temporary file's is like anyone's.
