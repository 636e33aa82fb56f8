# A drain leaves one voter, and one lost disk takes back a version

**State:** fixed

**Test:** `VoterFaultsTest.drainLeavesAsManyVotersAsCopies`

An independent model-run tester of the operator's tools drained one of the last two live nodes, while a lost one was still listed. The catalog shrank to one voter, and an acknowledged removal was lost with its disk.

**Cause.** The drain counted the lost node as staying, and the number of voters had no floor.

**Fix.** The leader never drops a working voter below the number of copies, which also covers a node that is lost after the drain began. The route refuses a drain that only lost nodes would make possible.

**Script.** The finder's runs exited with 1; it was not run again before the fix. After it, one run exited with 0.
