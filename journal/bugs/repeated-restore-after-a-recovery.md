# A repeated restore is refused in a cluster that has been recovered

**State:** fixed

**Test:** `BackupTest.repeatedRestoreNamesTheVersionThatARecoveryGaveIt`

An independent model-run tester saw it in the code. A restore into an empty cluster at version 1,000,000 made version 1,000,001. Run again, as after a lost reply, it exited with 2.

**Cause.** A repeat was known by the backup's fingerprint and by the cluster's still being at the backup's version. That stopped being enough when restores were let into recovered clusters.

**Fix.** The catalog's note of the backup also covers how far its version was raised. Where it was not, the note is as before.

**A way not taken.** Working the version out from the list of leaps cannot tell a restore after a recovery from a load after one.

**Left.** A recovery after the restore makes a version, and so counts as a further change.
