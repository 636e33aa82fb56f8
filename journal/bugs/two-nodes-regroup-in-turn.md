# The first voter and a node with `--recover` regroup in turn for ever

**State:** fixed

**Test:** `OwnPastTest.versionThatOnlyEmptiedVotersKnewIsNotMadeAgain`, which met it by chance

The developers found it when that test timed out in one of four runs of CI. The log said "The catalog resumes" every second, and no leader was ever elected.

**Cause, from the log and the code.** All voters answered, so the first voter regrouped. A node with `--recover` did so too, without waiting its 6 s. Each found the voters frozen by the other, and began again.

**Fix.** A node that is not the first voter acts on `--recover` only once nothing has happened for 6 s. Each try starts that wait anew, which leaves time for an election.

**What is missing.** No test forces the two into step, so the fix was not seen to make a failing run pass.
