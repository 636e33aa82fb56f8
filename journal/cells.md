# Cells: placement that follows memory

## The problem

[Groups](placement.md) had fixed sizes: 32 of bins, and 1 GiB of suffixes. So a repeat called 32 nodes on any cluster of 100 or more, though each held only 230 MB of bins, and every census called four nodes for its seek. At full size the same limits gave 256 groups of suffixes, unless the operator raised `--range-bytes`.

A call to another node costs more than all the rest of a census ([the account](census-cpu.md)). The number of groups that a query needs is therefore the number to lower, and only memory bounds it.

## Options

| option | judged |
| --- | --- |
| Nodes belong to numbered cells, as in Pinot, and each cell shares out one copy | Five nodes with three copies make cells of 2, 2 and 1, so one node holds everything where 60% would do. It needs a second placement for small clusters. Not built. |
| Raise the number of copies, and let the copyset rule form the cells | The rule compares each host with each member of a team: about 10^10 steps for 500 copies. Not built. |
| A gateway takes the replica at its own rank, so that pairs are even and symmetric | Every join, and every replica that is late for a commit, would move all gateways to new connections at once. Not built. |
| **Make the groups as large as memory allows, and keep the rest** | Nodes beyond the needed copies already join one group each. With G groups, a gateway and its G−1 regular peers are a cell. The catalog gains one number a node. Kept. |

Groups could only be halved. They are now joined too, in pairs of neighbours, when together they are a fifth under the limit.

## What bounds a group

**Memory.** A node declares its machine's memory less its heap. Nodes on loopback declare none: they share one page cache, so more copies would only push each other out.

**Loads.** The first plan went by memory alone. At full size the first batch is some 8 GB, so it would have made cells of four nodes and 100 copies, and then shed them as the data grew. Each node would have received about 9 GB, before merges, to end with 1.65. So a node's share of one batch is bounded as well, and bins are joined only 15 s after the last load. Cells form only if there is room for three times the needed copies, and dissolve under twice. Full size has 3 to 6, and never forms them.

**What a census reads.** The stand-in is 5.3 GB, of which text, marks and the tracks' suffixes are about 2, and a census reads only those pages of them that lie under its track. By the plain rule it would take two nodes, and half of all censuses would make a call. So a cell of one or two nodes may hold three times their cache. The price is that scans of regions there may read from disk, and that each node receives every batch and every merge.

**Long scans** would have had only a gateway's three regular peers, where they had 32 nodes. A step is now shared with one more replica for each 200 ms of its estimate.

With 9,000 genomes of 3 Mb on 25 and on 100 machines, every node held everything within three minutes of the load, partly under traffic. The stand-in itself has formed cells only in simulation, and a load into formed cells was tried only on six local nodes.

## Full size, simulated

`AssignerTest` grows 400 nodes of 4 GiB to 160 GB of bins, 40 GB of suffixes of all text, 16 GB for genes and 0.75 GB for promoters. No option is set.

| | groups | nodes that one query calls |
| --- | --- | --- |
| promoters | 1, on every node | none |
| genes, at an eighth of the cache a group (kept) | 64 or more | 30 or more (computed for 40 look-ups) |
| genes, at 65% of the cache that promoters leave (`375c3ef`) | 29 | 22 (computed) |
| bins, a single copy | 800, six a node | 1 |
| bins, a repeat | | 134; the least possible is 133 |

The larger groups were taken out again. They put up to 1 GB of hot pages on each node, not 0.3, and a run with 200 genomes of 3 Gb on 100 machines already had 200 to 600 major faults a second on each. The two were not compared under traffic. At full size they [came back in part](upkeep-at-full-size.md#what-the-load-showed).

The fullest node has about 3 GB. The ranges and nodes take 80 kB of the catalog before their files' names, and the leader plans in 15 ms. A cluster that began with 32 ranges of bins and grew by splits has worse copysets: a repeat calls 154 to 187 nodes.

That makes about 11 calls for the mean census: 1 for its bins, 6 for seeks in genes and 4.4 for repeats. Nodes that held genes' suffixes and no bins would bring the second figure to 1.6, with 48 of the 400. That was not built.
