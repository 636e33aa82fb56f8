# A merge that spans a purge leaves a file after `purge` has exited with 0

**State:** fixed

**Test:** `SweeperTest.fileOfWorkThatSpansThePurgeIsWaitedFor`

Read in the code by an independent model-run tester, and shown only by the unit test. A merge that began before a purge goes on to write its output, from the old files, and only then is refused.

**Cause.** The sweep listed a node's files once, so that later loads could not keep it waiting. The merge's output came after that list, and outlived the listed files by one round of clean-up.

**Fix.** The sweep goes on listing until no node holds a state from before it. That hardly lengthens it, since clean-up deletes nothing until then either.

**Left.** A node that has no old file at all reports at once, even if it is just fetching its first.
