# A purge may pass a node that is about to get an erased file

**State:** fixed

**Test:** `SweeperTest.fileOfWorkThatSpansThePurgeIsWaitedFor`, the case without files

An independent model-run tester of the core read it in the code. It was shown only by the test, which failed before.

**Cause.** A node called itself clean as soon as it had no old file, even while work from before the purge went on. An empty node that was fetching its first range would then have that file until its next clean-up, after `purge` had exited with 0.

**Fix.** After a purge that ended versions, every node waits for that work. Nodes with old files did so already, so a purge takes no longer.

**Not chosen.** A second round of sweeps would count the files of a load that had begun meanwhile. Waiting after every purge would hold one with nothing to erase behind any long backup.
