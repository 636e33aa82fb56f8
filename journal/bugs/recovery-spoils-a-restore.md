# After a recovery, a cluster that was never loaded takes no backup

**State:** fixed

**Test:** `CatalogStateTest.recoveryShowsNoHalfRestoredSamplesAndLetsARestoreFollow`

An independent model-run tester of the fixes named it as a lead. No release had it. [A recovery's leap](kb6-recover-and-leftover-create.md) takes an empty cluster to version 1,000,000, and `restore` then refused it. The test showed worse: the records of a restore that was under way became samples of the new version, with no files.

**Cause.** Version 0 stood for "never loaded", and was also all that hid a restore's records.

**Fix.** A cluster was never loaded if it has no range and has given out no sample id. A restore's records wait under numbers that no version reaches. The restored version has the backup's number, or the next one if the cluster is past that.

**Script.** After the fix, three real nodes were recovered with one, which then took a backup and a load. It was not run before the fix.

**A try that was dropped.** Not leaping from version 0 is simpler, but the lost voters may have made version 1.

**Left.** Such a restore, when it is run again, is refused instead of naming its version.
