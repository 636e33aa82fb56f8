# The voters stay in the zone that started first

**State:** fixed

**Test:** `VoterFaultsTest.votesMoveToZonesThatJoinLater`

An independent model-run tester of faults started nine nodes zone by zone. Three of five votes stayed in the first zone, and its loss stopped all queries.

**Cause.** The leader mended only the number of voters.

**Fix.** It adds a voter in a zone that has two fewer than the fullest, and then drops one of the fullest.

**Script.** It exited with 1 before, and with 0 after.

**Left.** With two zones, one has the majority. `status` does not say so.
