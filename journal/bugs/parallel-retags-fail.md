# Retags of different samples, sent at once, fail with no fault

**State:** fixed

**Test:** `ChangeOrderTest.changeCommitsThoughAnotherSampleIsRetaggedBeforeEachOfItsCommands`

Found by an independent model-run tester of the core. Of 150 retags at once, more than half got `UNAVAILABLE` after about 17 s.

**Cause.** Each commit had to name the newest version, so any other change refused it, and a node gave up after ten tries.

**Fix.** A commit with a ticket is refused if its own samples have changed, which is all that it depends on; see [change-made-twice](change-made-twice.md). So it needs no parent version. Ids and files come only from the one registered build.

**Script.** The tester saw it fail in 2 of 2 runs. After the fix it exits 0, and the slowest of the 150 took 1 s.
