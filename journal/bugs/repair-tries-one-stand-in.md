# Two full disks block a repair, though other nodes have room

**State:** fixed

**Test:** `UpkeepTest.repairFindsTheFewNodesThatTakeFiles`

An independent model-run tester of the operator's tools read it in the code. The test shows it on eight nodes of which three take files, and failed before. It was not shown on real disks.

**Cause.** When the wanted node took no files, a repair went to the best stand-in, and that was the same node at every try.

**Fix.** Each try takes the next stand-in. Going through all of them in one try would make 400 calls whenever it is the source that fails.
