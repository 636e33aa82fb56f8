# After a first start that failed, a founder waits for its seeds

**State:** fixed

**Test:** `NodeCommandTest.firstStartThatFailsLeavesNoMarkOfAFounding`

An independent model-run tester of the fixes named it as a lead, and the test showed it. No release had it. A start with `--create` failed on a port that was in use. The next one took the flag for [a leftover](kb6-recover-and-leftover-create.md), and founded nothing while a seed was silent.

**Cause.** The mark beside the token file was made while the options were read.

**Fix.** It is made when the node first knows a cluster, which is before it answers anybody.
