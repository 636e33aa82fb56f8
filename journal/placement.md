# Where replicas go

## The problem

The first design had two ranges of each kind for every node, each with three copies. That evened out the data, and it was wrong. A seek makes some 24 look-ups, and on 69 machines each went to another machine. [Calls took nearly all the CPU](scale.md), so more machines gave hardly more rate. A repeat called a third of all nodes, however many there were.

The mistake was to let the number of nodes set the number of pieces. The data should set it, and nodes should set the number of copies.

## Groups

Neighbouring ranges form a group, and a node holds whole groups. Suffixes are one group until they outgrow what a node can cache, since every seek needs nearly all of them. Bins start as up to 32 groups, since an ordinary census needs only one, and builds and repeats want many cores. A node that the needed copies leave idle joins one group of each kind.

`experiments/placement/PlacementSim.java` grows the stand-in (3.9 GB of suffixes, 7.3 GB of bins) in 45 steps:

| nodes | nodes to cover the suffixes | and the bins | least copies of suffixes / bins | fullest node, MB | chance that losing 3% of the nodes (at least 3) loses a range | bytes moved as groups were halved |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 4 | 9 | 6 / 3 | 1,887 | 0.52% | 0 |
| 69 | 4 | 23 | 17 / 3 | 1,431 | 0.05% | 0 |
| 100 | 4 | 32 | 25 / 3 | 1,203 | 0.02% | 0 |
| 400 | 4 | 32 | 100 / 12 | 1,203 | none seen | 0 |
| 1,000 | 4 | 32 | 250 / 31 | 1,203 | none seen | 0 |
| 1,000, two ranges a node | 334 | 334 | 3 / 3 | | 0.9% | |

On 20 real nodes sharing four cores of a busy machine, with 100 genomes of 5 Mb and the JIT held to its first tier, a census at 60 a second cost the nodes 22.7, 20.0 and 20.4 ms of CPU before `a1044bd`, and 15.3, 12.3 and 11.9 ms with it. Idle CPU is subtracted, and no checked answer was wrong. At that size about seven nodes covered the suffixes already, so this is the small end of the gain.

Two other ways to form groups were weighed and not built. With **one large range for a group**, a merge or a move is a gigabyte, and four builders sort every batch. With **groups worked out from sizes**, stored nowhere, a merge that shrinks a range shifts a boundary and moves data.

## Who decides

Every node used to work out the whole plan from the replica lists, after every catalog change. That cannot work with many replicas. One that misses a load is on no list, so the plan forgets its group and may give it another gigabyte to fetch. And when hundreds join, each one that finishes shifts the plan under those that are still copying.

So the catalog records each node's groups, and only its leader plans. "Should hold" and "has every file" are now separate facts, and the rule that a replica has every file did not change. At 1,000 nodes a plan takes the leader 1.5 ms, or 28 ms with 60 times the data and a tenth more nodes joining. Every other node spends 0.1 to 0.2 ms on a look-up table, where it had spent 2 to 21 ms.

The ranges with their lists of replicas take 30 kB at 1,000 nodes with the simulation's short names. A commit names each holder of each range, some 200 kB by estimate. A shorter coding was not built: each node also receives over 20 MB of files for that commit.

## Many replicas

**No cap.** A node's traffic for a batch is its group's new bytes, whatever the number of replicas: 22 MB of suffixes and 5 MB of bins for the stand-in. A cap would spare some nodes that, but each of the rest would carry the same bytes and more seeks. Capped at 64 of 250, they would take four times their share of every census.

**Merges were the real cost.** A model of the merge rule over 45 equal batches rewrites each suffix 2.6 times if loads never pause, and 7.7 times if they always do. That is 57 to 166 MB a batch into every node and as much out, on links of 47 MB/s that queries share. Both ways were built, and measured on a shared machine:

| CPU ms for each MB written | |
| --- | --- |
| copying, both ends, with TLS on loopback (`b1ca01f` copies everything) | 11 to 17 |
| merging suffixes (10 merges, 366 MB) | 8.6 |
| merging text (15 merges, 386 MB), and regions | 119, and 99 |

We had assumed that copying is always the cheaper. It is for bins. For suffixes each replica now repeats the merge, at a low priority and with no network, and the file's name, a hash of its content, shows that it got the same bytes. If too few do, the result is copied after all.

A timeline of 100 machines showed two mistakes in this. All replicas repeated a merge at the same moment, so every node was at 100% for 4 s or more; each now first waits a random time, up to about ten times the merge's. And one lot chose both a range's builder and its merger, so the next build waited 10 s or more for a node that was merging while two other replicas idled. They are now taken from opposite ends of that order, with voters last.

**A tree, directed by the writer.** It asks each replica to fetch from its parent, and so sees who is late and can go round them. If each node directed its own children, the writer would make three calls and not 250, but could not tell a paused child from one with a large subtree. Lateness is judged against the median, since file sizes and links vary too much for a fixed time. Three quarters must have the files before a commit goes on without the late, so that traffic never falls on a few. A late replica is back with one catalog entry for all its ranges.

**Joining nodes** pull for themselves. Only twice as many as a range has replicas may fetch it at once, in an order that differs by range, so copies triple in each round.

On 12 real nodes with loads back to back, a replica that was paused over one commit was whole again at the next look, 2 s after it woke. Every range had three copies within 25 s after a node was killed, 20 s of which is the wait below (one run).

## Copysets

Needed copies stay where they are unless a zone or the balance gains. A new one goes to another zone, then to a node under its share, then to one that already shares a group with the other replicas. The last rule forms the copysets of [Cidon et al.](https://paperswelove.org/papers/copysets-reducing-the-frequency-of-data-loss-in-cl-42b3c32d) It was compared with rendezvous hashing, which needs no state, for three copies of two ranges a node (the simulation at `2ddbe88`):

| nodes | way | copysets | fullest node / mean | nodes to cover all ranges | chance that losing 3% of the nodes loses a range |
| --- | --- | --- | --- | --- | --- |
| 100 | hashing | 200 | 2.0 | 43 | 0.11% |
| 100 | greedy | 38 | 1.0 | 34 | 0.03% |
| 1,000 | hashing | 2,000 | 3.0 | 413 | 4.9% |
| 1,000 | greedy | 338 | 1.0 | 334 | 0.9% |
| 1,000, then 100 more | hashing | 2,000 | 2.6 | 441 | 4.7% |
| 1,000, then 100 more | greedy | 387 | 1.1 | 370 | 1.0% |

Both copied about the new nodes' fair share and no more (1.02 and 0.92 times it). Balance decided: a scan waits for its fullest node, and under hashing that one has three times the mean.

Fixed groups cut from the sorted list of nodes were not built, since one joining node shifts every later group. Nor were neighbours on a hash ring, which give a node a load in proportion to a random gap.

## What went wrong on the way

- **Taking the emptiest node first** (commit 7fdb656) gave 669 copysets on 1,000 nodes, where 334 were possible. Groups filled up in rounds. In the last round the one odd node borrowed two members of a group, whose third then borrowed from the next, and so on through all of them. A test with 99 nodes had passed. Filling one group before starting the next leaves the odd node to the end.
- **Planning was too slow for 1,000 nodes**: 204 ms of CPU with moves pending, on every node after every catalog change. Most of it compared zones for nodes that had no room anyway. Testing the load first brought it to 21 ms, and 2 ms once settled (shared machine).
- **Falling back at once.** A repair whose target fails goes to another node, for the sake of full disks. But a killed node counts as up for three seconds, and in that time 20 of its 31 ranges were copied elsewhere in a small test, though it might have been back at once. Now only a range below two copies falls back at once; a third copy waits for three failures.

## Repair

A node counts as lost after 20 s: long enough for a restart, and leaving 100 s of the 120 promised for copying. On three nodes of one shared machine, with 1.5 GB in two copies, every range had two again 26 s after one node was killed (one run).

## What it costs

- **Disk and page cache.** Every node holds up to 1 GiB of suffixes and 512 MiB of bins, however small its fair share.
- **Coarse balance.** Load is counted in groups. On 69 nodes, 27 hold two groups of bins and the rest one.
- **A copyset that loses a node** gives its load to just two others until the repair, which has only those two sources.
- **The writer calls every replica.** While suffixes are one group, eight nodes each hold a connection to all the others.
- **Large data on small machines gains nothing.** With 60 times the stand-in there are 256 suffix groups, and a seek calls a node for each look-up again, unless `--range-bytes` is raised to fit larger machines. The size does not follow a node's memory by itself, since several nodes may share a machine. Halving also loosens copysets: grown to that size on 1,000 nodes there are 966, and losing 3% of the nodes loses a range 1.8% of the time, against 0.9% for the fresh placement above.
