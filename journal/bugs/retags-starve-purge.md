# Retagging other samples keeps a purge from committing

**State:** fixed

**Test:** `ChangeOrderTest.purgeCommitsItsFirstBuildThoughASampleIsRetaggedMeanwhile`, `PurgeTest.purgeThatSparesALaterRemovalErasesTheEarlierOneAndEveryHashOfItsName`, `PurgeTest.tryThatComesAfterARemovalDoesNotVoidTheOneThatIsBuilding`

Found by an independent model-run tester of loads. With three retags a second, every rebuild was thrown away, and `purge` exited 4 with the removed sample still readable. Removals would do the same.

**Cause.** Any loss during the rebuild refused the commit, though a tag is in no range's files. The commit also had to name the newest version.

**Fix.** The catalog tells losses that the files hold from those of tags and attributes, and a purge's commit heeds only the first. For removals, the rebuild keeps what the retained versions show from the purge's start on. With `spare_later`, which the command line sends, the commit then ends only the versions before its start and leaves the later losses counted. So it erases all that was removed before it, and a stopped purge still erases no later removal.

**A design that was dropped.** Sparing versions for every caller and every loss is simpler. But the released manual says that a purge ends every earlier version, and a tester's checker takes the purge's version from that. So without the parameter the call is still refused or run again, and keeps its turn at the build in between.

**Script.** Exit 1 before, 0 after. The first test failed without the fix; the others use the new parameter. On a real cluster, `purge` also exited 0 beside one removal after another, the spared version could be read, and a second purge erased the rest.

**Cost.** `purge` can exit 0 while a sample that was removed during its rebuild is still on disk. Its message says what it covers, and `--verify` counts the rest. A purge that was stopped still commits after a later retag, and ends the version with the old tags.
