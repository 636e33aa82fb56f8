# Nine fixes had no test

**State:** fixed
**Test:** in the table

A model-run reader of the project's history found them. Each test was seen to fail with its fix taken out of today's code.

| fix | test | without the fix |
| --- | --- | --- |
| `31bc684`, a deadlock on one core | `LocalSuffixesTest.seekCanGiveItsTurnToAnotherAtEachOfItsChecks` | the second seek never ends |
| `811ea57`, connections given up by all at once | `HealthTest.connectionIsGivenUpLaterTheMoreNodesWouldDoSo` | one of 400 nodes gives up before 16 s |
| `22cc267`, a ping for each rumour | `HealthTest.rumoursOfOneNodeAreCheckedOnceInTwoSeconds` | 50 pings for 5 |
| `51069a8`, waits for a late node | `LoadFaultsTest.commitIsAcknowledgedThoughAHolderNeverDiscardsItsUploads`, `KeptTemplatesTest` | the commit hangs; the late node's template is taken |
| `429836f`, sockets of a node with a hung disk | `HungDiskTest.nodeHangsUpOnItsClientsAndEndsIfAWriteHangs`, `nodeThatHasHungUpRefusesConnections` | no hang-up; the port stays open |
| `7722df4`, checks for cancellation | `MatchScanTest.oneCandidateCanBeCancelledInEachBlock`, `oneCandidateOfALongMotifCanBeCancelledInEachComparison` | 1 check for 20 blocks, 2 for 60 samples |
| `d381d82`, workers that outlive a node | `WorkersTest` | work ends after the close |
| `96ed66d`, builds at full size | `LiveWorldTest`, `RowTest`, `UpkeepTest.rangeALittleOverTheLimitIsSplitOnlyOnceLoadsHaveStopped` | 8 stages under way for 2; a task fetches every file; the split comes amid loads |
| `f84ede5`, carriers of low priority | `CarrierThreadsTest` | all carriers have priority 1 |

The deadlock needs no machine with one core. The test gives the turn away by hand, at each check of a seek in turn, and waits for the other seek to end.

## Wrong guesses

- The first cohort for that test never became deep: with bins of 200 bases, the dictionary was longer than the samples.
- With a variant in every 40 bases, the long motif was compared in only a few samples. One in 150 reaches most.

## What is left

- `96ed66d` also tuned two sizes, which have no test: the room that sections of variants start with, and a gap for splits that grows with their bytes. Its rule for joining groups already had one in `AssignerTest`.
- The one line each by which a node calls `CarrierThreads.startAll` and passes `hangUp` to its disk's watch is not tested.
