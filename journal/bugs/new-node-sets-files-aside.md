# A new node sets files aside for a leap that came before it

**State:** open

**Test:** `CleanUpTest.nodeThatCameEmptyAfterALeapSetsNothingAside`

A lead from the code, which a model-run reader showed with clean-up stepped by the test, and not on real nodes.

**Cause.** A node [sets its files aside](recovery-deletes-the-last-versions-files.md) if the catalog has leapt since its note and does not name all of them. A new node has no note, so every leap counts. It needs a file of a running build before its first clean-up, which starts as soon as it has joined. `purge --verify` then fails until a purge, or until `set-aside` is deleted.

**Why it is open.** A node that starts empty could pass over the leaps that it finds. But it looks the same as one that started empty, got a version's files, and met the recovery that lost them before its first clean-up. Those may be the only copy, and a needless link costs less.
