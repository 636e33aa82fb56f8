# After a recovery, `backup --update` erases the only copy of the lost versions

**State:** fixed

**Test:** `BackupTest.updateSparesAVersionThatTheClusterHasLost`

An independent model-run tester of the operator's tools found it. Version 2 was backed up, and then lost with two disks. The cluster went on with version 1's samples as 1,000,001, and the nightly `--update` deleted version 2 from the folder.

**Cause.** The folder refused only an earlier number. Our own leap made older data look later, in just the case that the guard is for.

**Fix.** The catalog keeps every leap, and a manifest carries those and the retained versions. A backup is not replaced if its number was leapt over, or now has another date. Nodes already asked that before they cleaned up, and both now ask `Recovery.hasLost`. The second case is the same mistake without a leap: a lone node whose folder is rolled back uses numbers again. Both cases of the test failed before.

**A wrong guess.** The retained versions alone looked enough, but the leap's own record ends like any other.

**Cost.** `backup.json` has one more member, so 0.2.0 cannot read a new backup.

**Left.** A number that was used again is noticed only while its second version is retained, and not in a backup of 0.2.0, which has no date.
