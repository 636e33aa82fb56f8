# One dead voter blocks a restart of everything

**State:** open

**Test:** `OwnPastTest.twoOfThreeVotersRestartWithoutTheThird`

The manual admits it, and an independent model-run tester of the operator's tools showed it: two of three voters with sound folders wait until `--recover`.

**Why it stays.** Take two histories. In one, A, B and C stop at version 1, and C never returns. In the other, B is cut off at version 1, A and C acknowledge version 2, and A's disk is rolled back to version 1. A and B then have the same disks in both, and hear the same silence. Resuming is right in the first and loses an acknowledged version in the second, which the manual promises to survive. A mark of a clean stop does not help, since a snapshot of a stopped node has it too. `VoterFaultsTest.rolledBackVoterCannotEraseVersionsWithALaggingOne` is the second history.

So the catalog waits. Nothing was built or tried. `--recover` with a majority of the logs leaves out no version number.

An independent model-run tester checked the argument, and found that it holds while two of three acknowledge a change. Waiting for all voters at every change would avoid it, and let one slow voter hold up all changes.
