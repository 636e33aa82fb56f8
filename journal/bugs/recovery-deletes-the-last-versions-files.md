# After `--recover`, clean-up deletes the files of the very last version

**State:** fixed

**Test:** `CleanUpTest.filesOfAVersionThatTheCatalogHasLostAreSetAside`, the case "recovered at once"

An independent model-run tester of the operator's tools killed two voters just after a load was acknowledged, and recovered from a third that had not seen it. The manual promises that such a version's files are set aside. They were deleted.

**Cause.** A node [sets its files aside](clean-up-trusts-a-wrong-catalog.md) when the catalog lacks the version in its note. That note is written by clean-up, up to a second after the version.

**Fix.** A node also sets them aside when the catalog has leapt since its note, and it has files that the catalog does not name. The new case failed before.

**Not chosen.** Writing the note as each version is learned would only narrow the gap: a node has a version's files before it hears of the commit.

**Cost.** Files that merely awaited clean-up at a leap are set aside too, and stay until a purge.
