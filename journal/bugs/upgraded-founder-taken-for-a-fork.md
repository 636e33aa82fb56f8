# In an upgraded cluster, a rolled-back founder is always taken for a fork

**State:** fixed

**Test:** `OwnPastTest.forkOfAnUpgradedClusterIsJudgedByTheRetainedVersions`, `founderWhoseRivalDiesStaysSilentUntilAnotherTellsIt`

An independent model-run tester of the fixes read it in the code. It was shown only by the unit test, and no release had it. [A rolled-back founder](rolled-back-founder.md) that had loaded samples before the others joined would stop and ask to be emptied, though it had made no version of its own.

**Cause.** Its newest version is compared with the one at which a second node joined. Earlier releases did not note that, so version 0 stood in.

**Fix.** Without that note, the others' version of the same number stands in, or else their next retained one.

**A lead that was no bug.** If the node that contradicts the founder dies before it has sent its catalog, the founder stays silent until another node of that cluster calls. It must, since it knows that its own catalog may be old. It now logs whom it waits for.
