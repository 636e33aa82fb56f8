# On two cores the catalog's tests use up the direct memory

**State:** fixed

**Test:** `OwnPastTest`, `VoterFaultsTest` and `RandomFaultsTest`, in one run on two cores

The developers found it by running `./test` on two cores, which CI does not. Over 50 tests failed with "cannot write its catalog log".

**Cause.** With two cores all classes share one JVM. JUnit was told to run six tests at a time, but its pool starts another thread whenever one waits, so some 60 clusters ran at once. Each voter's log has a large direct buffer.

**Fix.** The pool has at most six threads. No test's limit, wait or seed changed.

**Wrong guess.** The message asks whether the disk is full, and scripts that fill disks were running beside it.
