# A batch within the limits ends the node that builds it, and then the next

**State:** partly fixed

**Test:** `e2e/batches.test.js`, `BulkMemoryTest`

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

**Not chosen.** Refusing work after the death of a node that had it. The others cannot tell that from a killed machine, which a load and a query must outlive, and of three nodes the second death is already too late. So the work must not end the first.

**Cost.** Two genomes of 400 Mb loaded in 23 s before and 20 s after, once each on a crowded machine. A load that needs much now waits for queries that hold much. Beside four unread sorts, a million contigs had loaded in 23 s. Now they were sent again after a 429, and loaded once the sorts were dropped, after 67 s.

**Left.**

- Charges are estimates at the places that grow. An allocation that we overlooked would still go from node to node, in a shard's call too.
- The catalog, a change while it is committed, and exports of up to 30,000 contigs have limits of their own and are not charged. So the budgets do not leave slack beside a catalog near its 384 MiB.
- A family near 2^28 bases of distinct text, all in short pieces, may need over 704 MiB and be refused. That was not run.
