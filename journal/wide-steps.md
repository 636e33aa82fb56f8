# Censuses on 400 nodes

## What sets the p99

The p99 allows 100 slow censuses in 10,000. At full size the traffic is:

| class | of 10,000 | rounds | calls | p50 / p99 on 400 warm machines, ms |
| --- | --- | --- | --- | --- |
| single copy in promoters | 7,760 | 1 | 1 to 3 | 10 / 37 |
| single copy in genes | 1,940 | 2 | 45, then 1 to 6 | 30 / 76 |
| repeat in promoters | 240 | 1, through the merge tree | 146 | 62 / 160 |
| repeat in genes | 60 | 2, the second through the tree | 45, then 146 | 105 / 230 |

The times are from one run of `a3bdfe1` at 1,000 a second, beside a batch's upload; the p99 of all was 91 ms. Half of the repeats in genes take over 100 ms, so the p99 is about the 85th percentile of repeats in promoters. Each of those waits for the slowest of 134 nodes. We had reckoned with 24 to 30 calls for a seek in genes. The real sections had 93 groups, and a seed with a mismatch in its first letters asks several.

Two minutes after a restart the same cluster had a p99 of 8.5 s, 2.2 s, 485 ms and 510 in its first four windows of 10 s, and 139 in the tenth. The [log of slow steps](../docs/operations.md#slow-steps) showed a gateway's own seek held for 50 to 300 ms with 10 to 20 on the core, which we take for page faults. After that the compiler is the larger part: see [census-cpu](census-cpu.md#inlining-and-huge-pages).

## Before the first query

| what | was | is |
| --- | --- | --- |
| a gateway connects | after its first query, to two replicas of three; a query then began up to four handshakes for the third | when the catalog names the replicas, to all three |
| an idle link is probed after | 30 s, just when the tunnels forget it | 20 s |
| a delegate is | the first node of its twelve, and so one of some 36 for the whole cluster | any of the quickest, at random |
| a delegate that has seen a merge or a load | leaves those ranges out, which costs a round | still knows the files before |
| a wide step's thread wakes | for each answer | for the one that sets the pace, and the last |

These follow from reading the code against the layout. They went onto the machines together, and none was measured alone.

## A spike that was not the cut

On 125 machines one cut had seemed to cost two windows of 470 ms. The requests' log shows a quiet first five seconds, and four bursts of about a second, at 14, 70, 119 and 170 s, in which every gateway was slow even for censuses of one call. The third was the script that looked for the leader, on every node at once, and the second came as the cut was healed on all of them. The other two are unexplained. Faults are now aimed at one machine.

## Hedges need no tuning

The simulation gained the merge tree, 28 calls for a seek, and cores that are 1.2 to 2.5 times slower and taken away for an eighth of the time. It then predicted 99 ms. One seed, 30 s each:

| | p99, ms | of repeats |
| --- | --- | --- |
| as built | 101 | 212 |
| the last of the hedge budget kept for the latest calls | 100 | 189 |
| hedges at two deviations and 1.2 times the pace, one call in eight | 102 | 206 |
| both | 99 | 208 |
| no merge tree | 126 | 226 |

None was kept. We had guessed that the budget ran dry; it granted every hedge. A better cover of the ranges was not built either: the real layout has 138 to 149 sets of replicas, and the greedy choice calls 134 to 139 nodes, where 134 is the least.

## Three ways to collapse

The first ramp on 400 machines failed a tenth of its censuses at 3,000 a second, with most nodes partly idle. The simulation had shown the first two causes minutes before, and the machines showed the third.

**One repeat a gateway is too many.** A window cannot close below one query. With 400 gateways that is 400 repeats, all waiting for the slowest set of three replicas. Their calls took under 4 ms each, so they all ran at once, level with pings and single copies. Now the calls of a *wide* count take turns from their start, and a shard with 40 waiting says so on its answers. That news goes two hops and lasts 100 ms, and gateways that have it refuse new wide queries.

| 399 simulated nodes, whose peak is near 5,000 | 7,000 a second: answered, p99 | 15,000 |
| --- | --- | --- |
| before | 99%, 1.7 to 2.4 s | 84 to 93%, 3.9 to 6.3 s |
| wide calls take turns | 97%, 2.8 to 3.1 s | |
| and gateways hear of crowding | 98 to 99%, 0.4 to 0.6 s | 92 to 97%, 0.8 to 3.0 s |
| and rumours are checked less often | the same | 93 to 98%, 0.3 to 1.5 s (two seeds) |
| all of it, `e45dcfb` | | 98%, 0.4 s (the better seed) |

Ranges are over windows of 2 s. What is refused is mostly repeats, so far more is answered than at the peak. Turns alone made it worse: repeats then wait behind everything else, and nothing stops more coming.

| also weighed | why not |
| --- | --- |
| A window that starts at two places and grows with use | Built with the turns, and taken out: it only bounds the first seconds. |
| A gateway rests after a repeat that queued long | It sees one repeat in 13 s, so a single slow one would get the next refused at any load. |
| Shards refuse wide calls | The other 133 calls have been made by then. |

A query is also charged 0.6 ms for each call now. By its work alone, a census in genes had counted as light.

**Rumours fed themselves.** Every node that hears a rumour pings its subject. 400 pings take a slow node 190 ms, which is late enough to start the next rumour. A node now checks rumours of a peer once in 2 s.

**Giving up connections kept a slow node silent.** After 2 s of silence a peer's connection was made anew, in case TCP was backing off. On the machines, calls to one node came back after 3 to 4.5 s though it had held them for under 10 ms, and then it was "unconnected" for all: it had 400 handshakes to serve, on cold code. Its load moved to the two other replicas, which followed. The wait is now 40 to 80 ms for each peer if that is longer, so 16 to 32 s. In the simulation, the p99.9 in the 10 s after a paused or cut node returns fell from 900 to 3,800 ms to 150 to 230. The price is that a large cluster leaves a healed link to TCP's back-off, which can take as long again as the cut.

## Nodes that join

When 100 cold nodes join the 400 simulated ones, no census fails, but the p99 of the next 10 s is 580 to 830 ms (three seeds). It was 60 with fast, private cores and no merge tree; we did not find which of the changes accounts for that. A first try had 36 to 52 refusals, so a node tells of no crowding during its first 300 wide calls. Most of those refusals later proved to be the simulation's own: it had sent the new nodes' roll calls as counts.

## On the machines, afterwards

`cea6043` did not collapse: of 10,000 censuses a second it answered 9,460. That is one run, and it showed what is left.

- **One sick machine stops repeats for all.** With one node five times slower than the rest, a tenth of the repeats were refused at 2,000 a second and half at 5,500, while nodes were 45% idle. We think that this node told of crowding. The news should come only when all replicas of a range are crowded, and a single crowded node should just be avoided. That was not built.
- About one census a second, mostly repeats, ran into its deadline at every rate. They seem to have waited for that node; why no hedge went round it is not known.
- From 7,500 a second, the three replicas of the most popular motif kept it waiting for over 1 s.
