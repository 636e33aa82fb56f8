# Removals of other samples keep a load from committing

**State:** fixed

**Test:** `ChangeOrderTest.loadCommitsThoughAnotherSampleIsRemovedAndForgottenMeanwhile`

Found by an independent model-run tester of loads. Under `--keep 1`, every build of two new samples was thrown away while others were being removed, and `load` exited 5.

**Cause.** Once a removed name had left the retained versions, any new name might have been that one.

**Fix.** Lateness goes by each name's own mark; see [change-made-twice](change-made-twice.md).

**Script.** Exit 1 before, 0 after.
