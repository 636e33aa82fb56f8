# A batch within the limits ends the node that builds it, and then the next

**State:** fixed

**Test:** `e2e/batches.test.js`, `BulkMemoryTest`, `HeapRoomTest`, `SlowExportTest`

Found by reading every allocation of uploads, builds and merges, after [dense tracks](dense-track-load-ends-nodes.md) had shown that they were in no budget.

| batch | heap | before | after |
| --- | --- | --- | --- |
| 40 samples of 5,040 equal contigs, with names of 1,000 Chinese letters | 1 GiB | the node ended | loads |
| 990,000 named regions on each of 16 contigs, in six tasks at once | 1 GiB | the node ended | loads |
| a million contigs with 128 MB of names, and a track | 1 GiB | loads | loads |
| 800 samples whose far regions have names of 65,000 letters | 256 MiB | a node ended | loads |
| 550 genomes of 27 kb with every other letter N | 256 MiB | a node ended | `TOO_LARGE` |

**Cause.** Each task was sized for ordinary input, and nothing added up six tasks, four merges, eight uploads and the queries. Some structures had no bound at all.

**Fix.** `BulkMemory` is one budget for all of these, which [borrows from the queries'](../../docs/architecture.md#what-loads-hold). It replaces the two semaphores for many contigs and for long genomes. What had no bound got one, so that such batches load and are not just refused:

- A block of text weighs its contigs' names. It no longer adds a gap's edge once for each of up to 16 gaps that follow.
- The merge of region lists holds only each cursor's key, not its six nearest names. Shared tables of bins are bounded in bytes.
- Marks are made for at most 262,144 spans, and for as many tracks as have 65,536 tiles.
- Merges ask the catalog's records which tracks are retained. Each made a set of its own, at some 150 bytes for every track of every sample.

The bounds on marks, tables and records come from reading; no run showed them.

**Tries.** We first wanted a small pool that borrows nothing. By our sums six ordinary tasks would fill it and then sort one at a time. The first charges missed the gaps' edges, and the new test ended a node with them. Three of its four cases were seen to fail without the fix; the other is that one.

**Cost.** Two genomes of 400 Mb loaded in 23 s before and 20 s after, once each on a crowded machine. A load that needs much now waits for queries that hold much. Beside four unread sorts, a million contigs had loaded in 23 s. Now they were sent again after a 429, and loaded once the sorts were dropped, after 67 s.

## The catalog, changes and exports

These had limits of their own and were in no budget. We tried to end real nodes with the default heap. The large catalog had 380 MB of descriptions, and took 425 MiB of heap after a restart.

| what | before | after |
| --- | --- | --- |
| large catalog, unread sorts, and 56 changes of 15 MB at once | the node ended | all lived; most changes got 429 |
| one change of 24 million short names | the node ended | `TOO_LARGE` |
| large catalog, unread sorts, 18 busy callers, and 750,000 contigs | loaded, with 58 full collections on one node | loaded, with 26 |
| large catalog, and a million contigs | loaded | loaded |
| 8 unread exports of 30,000 contigs with long names | 540 MiB of heap in no budget | two got 429 |

So the catalog with queries and a load came near the brink, but we did not get it over.

**Fix.** All budgets draw on [one room](../../docs/architecture.md#the-room-in-the-heap), which shrinks by the catalog's weight. A change is charged as it is read, and before it is parsed. An export is charged for its list of contigs. One of very many contigs waits for memory, where it could get 429 in mid-transfer.

**Tries.** Scaling each budget down would have lowered one query's limit; a common room leaves it whole. The first room refused the million contigs, which had loaded. So one task that could never fit now gets an eighth of the heap more.

**Two regressions**, which an independent model-run tester found. Retags of samples with many short attributes weighed so much that the room fell to 140 MiB, and an idle node answered a sort with 429. And a lone listing waited for the part of the room that its own streams held. So the room has a floor of 448 MiB, a user's share is again reckoned from the gateway's budget alone, and a listing that has begun does not wait for the room. The table was made before this, with a room of 370 MiB.

**Cost.** Beside the fullest catalog a task has 576 MiB and not 704, and more queries get 429. The weight counts a retagged record in full, though it shares its text until the next start. Large changes that come together may have to be sent again.

**Left.**

- Charges are estimates at the places that grow. An allocation that we overlooked would still [go from node to node](work-that-ended-a-node-goes-to-the-next.md).
- Beside the fullest catalog the floor leaves about 120 MiB of slack, which listings that have begun can use up. One of many short attributes can [weigh still more](catalog-has-no-bound.md).
- Only the slack covers the voters' copies of a command of up to 32 MiB, and the records of ended versions that a long query still holds.
- A family near 2^28 bases of distinct text, all in short pieces, may need over 704 MiB and be refused. That was not run.
