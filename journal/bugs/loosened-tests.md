# Tests that were loosened after failing runs

**State:** partly fixed
**Test:** `BuildTest.faultAtAnyStepCostsOnlyTheWorkThatWasLost`; expected to fail: `BuildTest.longBuildOfTheUnluckiestSeedTakesAtMostHalfAsLongAgain`

## Who found it

A model-run reader of the project's history.

## How it showed

`BuildTest` allowed a stalled disk 20 s where it had allowed 12, and ran on 5 nodes where it had run on 7. Its long build ran three of the ten seeds that had been measured. The fault harness no longer asked a flooded node to answer other users. A test that lacked PostgreSQL, bowtie or bedtools skipped itself, and CI passed.

## What was done

All are back: 12 s, on 3, 5 and 7 nodes; ten seeds; `FLOOD` among the faults that are borne. Under `.ci/run` a missing tool fails its test.

With the old limit, a stalled disk took 14.4, 16.5 and 12.6 s. A trace of the orders showed waits in a row, each of which was reasonable alone:

| wait | change |
| --- | --- |
| A copy was allowed 5 s and 1 s a megabyte. | The rate is four times the slowest that any node has shown, between 0.25 and 1 s a megabyte. Congestion slows all nodes, so it still gets its time. |
| The stalled node got a task in every stage, and each was given away only after 2.7 s. | A node whose copies lag by a second is the last choice for a task, and is left out of a spread. |
| A spread that included it was waited for in full, and only then was it sent a copy of its own, and waited for again. | The direct copies begin once the spread lags by a second. |

## Tries and wrong guesses

- I took the rate for the whole cause, since an earlier entry had blamed it. It mended only the three-node case.
- A rate without a floor is wrong: a replica that already has its files answers a large order at once, and would set the rate to nothing.
- Counting a node whose spread hangs as stuck would blame the sound sender for its stalled receiver.

## Review of the tests changed since `bdbe2ca`

A model-run reviewer who had written none of them read every change to an existing test up to `a8e0080`. Three asked less than before, and are as strict again.

| test | what was lost | now |
| --- | --- | --- |
| `SilentDamageTest.fileCutShortFailsItsReadersAndIsNotHeld` | It had shown that a query's read makes the store give a file up. `holds` sees a cut for itself, so it passed with that report taken out. | `fileIsNotHeldOnceAQueryHasMetItsDamage` uses damage that only a read can find, and fails without the report. |
| `UpkeepTest.drainingNeverLeavesTooFewCopies` | The second drain is now refused, so upkeep never met two drained nodes. | It also writes that state into the catalog, as an earlier release could have. |
| `PostgresAgreesTest` | An internal error passed if its message had a word such as `ROLLUP`. | No internal error passes. |

The others are as strict, or follow a behaviour that was changed on purpose:

| tests | change |
| --- | --- |
| `FileStoreTest`, `MappingsTest` | A damaged file stays, so they ask `holds` in place of `has`. One asks before and after the read. |
| `BackupTest`, `PurgeTest`, `VoterFaultsTest`, `ClientTest`, `LoaderTest`, `RegionReaderTest`, `CatalogStateTest` | An exact expectation gave way to another, or a drained leader's cluster has one copy so that the drain is allowed. |
| `StandardQueries` | It draws more kinds of query, so a seed gives others. Percentiles leave out the infinities, which are new. |
| the console's slow download | BED in place of CSV, compared with the command line's output. |
| `ShardRequests`, `ShardLimitsTest` | An error on a stream is ignored, but a shard never sends one. The cluster is shared between tests. |

No limit, wait or seed was eased.

## What is left

Seed 10 of the long build takes about 1.6 times the calm time, where the test asks for 1.5. Its build is sound, which a second test holds it to. That is a matter of speed, and was not worked on.

**A test that failed on two cores.** `LoaderTest.unrelatedGenomesTravelWholeAndMakeFewTemplates` allowed three transfers of templates, and saw four. Each template that is made is also offered to further nodes in the background, so that count depends on timing, and it is not what the test is about. It now counts distinct templates, and allows two where it allowed up to three, and one transfer of each to a node. An independent model-run tester judged that stricter about templates, and looser about transfers.

## A second review

A model-run reader who had written none of them compared these with their earlier forms.

| test | what was lost | now |
| --- | --- | --- |
| `LoaderTest` | Four transfers passed, which is each template to every node. | Four are right if genomes queue, which is chance. A second test sends one genome at a time and asks for exactly two. It failed when templates were always spread; the first passed. |
| `MemoryBudgetTest.listingsNeverWaitForEachOther` | It ran only beside the fullest catalog. | It also runs with none, and on both sides of the size at which borrowing ends. With no catalog, three listings get the refusal that two got. |
| `HeapRoomTest` | With the room's floor, nothing held the budgets to a quarter of the heap beside the catalog, or refused anything beside one that is too large. | The room is exact for five catalogs, above and at the floor, and a query past the floor is refused. The quarter is kept only up to a catalog of 320 MiB, by design. |
| `HungDiskTest` | The node no longer had to end once its comparison was over. | It must again. |
| `e2e/commands.test.js`, exit code 4 for a folder in use | Nothing: code, message and empty output are as exact as before. | The table of exit codes lacked the case, and the changelog gave it another change's advice. |
