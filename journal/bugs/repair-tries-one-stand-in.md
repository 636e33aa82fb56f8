# Two full disks block a repair, though other nodes have room

**State:** fixed

**Test:** `UpkeepTest.repairFindsTheFewNodesThatTakeFiles`, `repairThatGoesRoundAFullNodeKeepsBothZones`

An independent model-run tester of the operator's tools read it in the code. The test shows it on eight nodes of which three take files, and failed before. It was not shown on real disks.

**Cause.** When the wanted node took no files, a repair went to the best stand-in, and that was the same node at every try.

**Fix.** Each try takes the next stand-in. Going through all of them in one try would make 400 calls whenever it is the source that fails.

**A regression of that.** An independent model-run tester of the fixes lost one node of a zone and filled the disk of another, and ranges ended with all three copies in the other zone, though the first had a third node with room. Stand-ins are tried only from the third failure on, so "the next" began with the fourth best. Each try now goes through the best ones in order, one more for each failure in a row. `UpkeepTest.repairThatGoesRoundAFullNodeKeepsBothZones` failed before.
