# Commands exit with 2, "nothing changed", though their change was made

**State:** fixed

**Test:** `ChangeOnceTest.changeIsMadeOnceBeforeItsRivalOrNever`, `ChangeOnceTest.mistakeInOneOptionOfVersionsLeavesTheOthersUndone`, `LoaderTest.refusalAfterALostReplyCountsOnlyIfTheIdIsVoid`, `ChangeOrderTest.editsCannotAddUpToMoreThanOneMayHold`

Found by an independent model-run tester of loads. After a lost reply, the retry of `--pin`, `--unpin`, `load` or `remove` met its own effect and reported a conflict. `versions --pin new --unpin olf` made the pin and exited 2. Three `amend`s gave a sample three times the limit of attributes.

**Causes and fixes.**

- The client took a refusal as final though an earlier try was in doubt. A repeat now gets the stored outcome, and a refusal counts only if the id is void; see [change-made-twice](change-made-twice.md).
- `versions` made up to three changes in turn. It now makes one, all or nothing.
- The routes about versions and the purge asked for a lease after their commit, and so could report `NO_QUORUM` for a change that was made. They no longer fail there, and any other failure after a commit becomes `OUTCOME_UNKNOWN`. This was read, not run.
- The limit counted the request and not the record. An edit that takes a sample past it is now refused. A sample that is already past it may be edited as long as it does not grow.

**Script.** Exit 1 before, 0 after.
