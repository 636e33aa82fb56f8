# The first voter and a node with `--recover` regroup in turn for ever

**State:** fixed

**Test:** `RecoveryTurnsTest.nodeWithTheFlagGivesTheFirstVoterItsTime`; `OwnPastTest.versionThatOnlyEmptiedVotersKnewIsNotMadeAgain`, which met it by chance

The developers found it when that test timed out in one of four runs of CI. The log said "The catalog resumes" every second, and no leader was ever elected.

**Cause, from the log and the code.** All voters answered, so the first voter regrouped. A node with `--recover` did so too, without waiting its 6 s. Each found the voters frozen by the other, and began again.

**Fix.** A node that is not the first voter acts on `--recover` only once nothing has happened for 6 s. Each try starts that wait anew, which leaves time for an election.

The first test does not force the two into step. It holds the first voter up and asks that the other waits, and fails with the condition taken out. A first try waited for a voter that the held-up one could never admit.
