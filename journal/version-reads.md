# How a query learns the version

## The problem

A query must never read an older version than one that ended before it began, on any node. It must not wait for an election, and at 1,000 nodes it must not send a call to any one of them. Ratis's own linearizable read was reported stale after a pause in 7 of 36 rounds of the trials that preceded this design, so I did not use it.

## The options

1. **A no-op write**, shared by the queries that are waiting. Simple, but it needs the leader and a disk sync.
2. **A majority read with write-back**, shared likewise. It needs no leader, but costs a round trip and five calls. Sharing saves little on a large cluster, where each node has only a few dozen queries a second.
3. **Leases that a commit waits out.** A commit announces itself, waits until no lease is left, and commits. Between the announcement and the commit every query falls back on option 2, so at each load the voters would get the whole query rate. An announcement also needs clearing when its author dies. I did not build it.
4. **Delayed showing**, which I chose. The commit comes first, and each voter *shows* it a fixed delay after learning of it. A voter can therefore say "I show 7 now, 8 in 310 ms, and nothing else for 600 ms". A node turns the answers into intervals on its own clock, and reads the version that a majority shows at that moment.

Option 4 has no window of majority reads, because the moment of the switch is known beforehand. Queries wait only for the uncertainty in that moment: a round trip, plus the spread of the times at which the voters learned. With a delay of zero it is option 2, which is also what it falls back to when answers have run out. The same call serves as heartbeat and reports the oldest state in use.

A simpler idea fails: "acknowledge after the leases expire, and let each node read the newest version it knows". That orders loads before queries, but not queries among themselves. One node hears early and reads 8, and a later query on another reads 7.

## Measured

`experiments/version-reads` holds options 1 and 2 and the driver. Eight processes, five of them voters, 1,000 reads a second on loopback, timed from when they were due, with a commit every 3 s. The leader is paused or killed after ten calm seconds. Commit 5081a5d. The 32-core machine was shared and often overloaded, so each run has its load beside it, and the CPU includes much compiling by young JVMs. No run had a stale or a failed read.

| way | fault | load | calm p50 / p99, ms | next 10 s, p99 / max, ms | CPU, all nodes, cores |
| --- | --- | --- | --- | --- | --- |
| no read at all | pause | 85 | 0.34 / 7.9 | 5.3 / 83 | 1.10 |
| **delayed showing** | pause | 68 | 0.32 / 5.5 | 13 / 189 | 1.24 |
| | pause | 82 | 0.40 / 5.9 | 5.7 / 127 | 1.25 |
| | kill | 30 | 0.38 / 3.1 | 2.8 / 116 | 1.29 |
| | kill | 49 | 0.37 / 3.9 | 3.1 / 129 | 1.27 |
| majority read | pause | 51 | 1.5 / 7.3 | 8.0 / 32 | 4.31 |
| | pause | 80 | 13 / 52 | 370 / 674 | 5.13 |
| | kill | 94 | 4.2 / 26 | 504 / 958 | 4.49 |
| no-op write | pause | 35 | 21 / 105 | 1,345 / 1,475 | 7.34 |
| | pause | 78 | 50 / 153 | 2,027 / 2,267 | 3.99 |
| | kill | 157 | 65 / 462 | 2,000 / 2,193 | 4.18 |

A pin alone takes 0.14 to 0.21 µs (`experiments/catalog-scale`). The first row still has the heartbeats.

The no-op write is treated unfairly in calm times, since the log is tuned for rare commands and takes a snapshot every 512 entries. Its stall is the election's, with timeouts of 0.8 to 1.6 s here; the earlier trials saw 0.4 to 0.55 s with Ratis's short defaults. The majority read does well on a quiet machine, and its worst case there beat the lease's. It loses on CPU, which would all fall on five nodes. I did not find the cause of the lease's one delay of 120 to 190 ms after each fault.

## A wrong guess

I first renewed four times a lease, with a lease of 0.4 s, as one would where a lapse is an outage. The eight nodes' network threads then used 0.68 cores. Here a lapse costs one round trip, and all five voters are asked anyway. Renewing once in two thirds of a 0.6 s lease brought that to 0.31, and made a separate idle mode needless.

## Relays

At first every node called every voter, and the delay grew by 3 ms a node to hold a voter to 500 calls a second. On 69 machines that already cost each voter some 65 CPU s more than other nodes, and with a lease of 0.8 s, queries failed with `NO_QUORUM` while uploads kept the nodes busy. At 1,000 a voter would also have made 1,000 TLS handshakes on its one network thread.

| option | verdict |
| --- | --- |
| long-lived streams | not built. With one message in flight a stream saves about a fifth of a call (97 to 110 µs against 118 to 139 in the trials), and none of the packets or handshakes |
| longer leases alone | not built: 69 calls a second would need a delay of over 20 s, and the handshakes stay |
| a relay that grants leases of its own | not built: it needs a proof of its own, and a caller cannot combine two relays |
| **a relay that repeats each voter's reply, with its age** | chosen |

A node never knew when a voter spoke, only that it was between the call and the reply. A relay says how long before its own reply those two moments were, and the caller widens them by its own round trip and 1%. From there on the rule is unchanged. So a relay is a slow network and no more: nodes need not agree on who relays, and a wrong choice costs time. `LeasesTest` has relayed readers, through one and two hops.

The cost is age. A forecast is up to a second old at the relay and two at its caller, so a lease of 4 s leaves 2 s in which both relays, or the node itself, may stall unnoticed. The uncertainty at the moment of a switch is two round trips and 2% of that age.

**What failed.** I first let a node whose relays were silent turn to the voters. In the test process a commit starved the network threads for 3 s, every node did so at once, and a voter went from 149 connections to 400; 250 reads failed in the next phase. The fallback was the old design, switched on just when the cluster could least bear it. A node now draws one spare from all relays and voters. I made the test's commits smaller in the same step, so the run after it is no proof; `RelaysTest` holds the bound on callers.

A delay that shrinks with the cluster was also a small hole: a restarted voter waits out one delay to keep its last run's promises, which may have been longer. At 3 ms a node it did not matter. With a step of 3.4 s it would, so a cluster that has been large stays so.

### Measured

`Crowd` in `experiments/catalog-scale`, without TLS. The founder, which is the only seed and a voter, has a process and a core; all other nodes share one process on two cores, held to the JIT's first tier. The machine was shared. Each column is one run, with 200 reads a second and commits of 20 ranges and 20 samples. No read failed or was stale.

| | 400 nodes, 2ddbe88 | 400, 2628f70 | 1,000, 2628f70 |
| --- | --- | --- | --- |
| all serving | 29 s | 30 s | 52 s |
| the founder at rest: calls a second | 333 | 31 | 69 |
| the founder at rest: share of a core, in its first minute or two | 16% | 8% | 10% |
| most connections that any other node accepted | 400 | 105 | 214 |
| a commit, to its acknowledgement | 1.9 to 2.1 s | 4.1 to 4.2 s | 4.1 to 4.2 s |
| longest read while committing | 293 ms | 55 ms | 786 ms |
| 100 small commands at once, from random nodes | 0.7 s | 1.2 s | 2.5 s |
| longest read after the busiest non-voter is killed | 1 ms | 2 ms | under 1 ms |
| a commit just as the founder is paused, and the longest read | 4.0 s, 169 ms | 10.9 s, 61 ms | 10.8 s, 614 ms |
| a restart of everything | not run | 37 s | not in 75 s |

At 2ddbe88, 1,000 nodes had not joined after 170 s. That run and the restart of 1,000 both starved the process until it ran out of its 20,000 open files, so they say little about real machines. In the restarts every node claims every range, so each has hundreds of replicas.

Calls fell tenfold but the founder's CPU only by half, and three earlier runs at 400 gave 11 to 16%, so that gain is not established. A profile had a third in the network thread, a quarter in the compiler and an eighth in Ratis's heartbeats: about a millisecond a call, which I put down to code too rarely run to be compiled. Joining is no quicker at 400, since the three waits between changes of voters grew from 1.8 s to 4 s.

The long reads at 1,000 fall around a switch of version. I take them for round trips widened by 500 nodes on each core, but did not show it; a busy real node will have some of the same. The next thing to try is a round of glances timed just before the switch, which would give each node another chance of a narrow bound.

## The price

- Every change that queries see is acknowledged 0.6 s late, and 4 s in a cluster of over 12 nodes.
- It trusts clock rates to 1%. `LeasesTest` simulates drift, loss, delay and restarts and finds no stale read; with one clock at half speed it finds some, which shows that it can.
- Voters must change one at a time, each change shown before the next, or two majorities that do not meet could both give leases. Forming a cluster of five takes four such steps, some 13 s if more than 12 nodes start at once.
