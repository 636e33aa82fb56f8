# One table of peers' health, and a simulation to tune it in

## The problem

At full size a repeat waits for the slowest of about a hundred nodes, and repeats are 3% of the traffic, so they set the p99. Each of 400 gateways sees 2.5 censuses a second. If each finds a paused node by itself, a hundred censuses in 10,000 are slow, which is just the p99. Finding it took 80 to 480 ms. The gateway, the lease watch and the connection pool each had rules of their own for giving up on a node, and none told the others.

## What was built

- **One table.** Queries, leases and loads write what they hear to a `Peer`, and ask it. It alone gives up a connection. The voters' verdict stays apart, since placement needs one answer that all nodes share; so does the leader's check on Raft seats, which asks whether a voter can write its log.
- **A patience that is a quantile.** It was six times the mean delay, from 20 to 120 ms. It is now the mean plus four deviations, from 10 to 250, so the share of calls that draw a ping or a hedge stays about the same at any load. Above a mean of 10 ms a hedge's price grows with the square of the delay.
- **Hedge first.** A late call is hedged at once; the ping only serves later queries.
- **A wide step sets its own pace.** An estimate that is too low is so for all hundred calls, and would spend the whole budget on them.
- **Rumours** ride on calls. Pushing them to all peers would be quicker, but each long garbage collection would cost a hundred messages and a hundred pings. Not built.
- **Connections ahead of need.** A query made at most four. With one repeat in 13 s on each gateway, the second replicas would have taken minutes to connect.

## The simulation

400 machines are too dear to tune on. The scatter, leases and admission were blocking code, and there were two ways to run them in simulated time: continuations, which need the JDK's internals and cannot yield inside `synchronized`; or state machines with a thin loop that waits. The second was built. The simulated network is a gRPC `Channel`, so stubs and services run as they are.

400 nodes, 100 to a copy, 1,000 censuses a second, a collection of 5 to 30 ms on each node every 3 s; a repeat costs each node 3 or 9 ms. One seed. Each row leaves out one thing. Cells are the p99 of all censuses / of repeats, in ms, over 10 s.

| | after a pause | after a cut | after the leader's pause | after 100 nodes join |
| --- | --- | --- | --- | --- |
| all of it | 38 / 65 | 33 / 54 | 32 / 58 | 60 / 319 |
| no rumours | 44 / 74 | 36 / 75 | 35 / 62 | 55 / 334 |
| no hedge before suspicion | 38 / 113 | 34 / 111 | 33 / 107 | 47 / 353 |
| neither | 56 / 168 | 39 / 123 | 39 / 129 | 51 / 310 |
| only first replicas connected ahead | 50 / 76 | 36 / 65 | 34 / 56 | 50 / 237 |
| no easing in of new nodes | 38 / 65 | 33 / 58 | 32 / 59 | 114 / 500 |

No census failed in any row. Rumours mend the p99 of all, because few gateways meet the node. Hedges mend the repeats of those that do. With no fault the p99 is 31 to 33 ms once the patience has settled, which takes a minute at this rate; the first column comes before that.

The wrong guess was that a new node only needs its *work* eased in. That gave 118 ms. Every gateway also connected to it in the same few seconds, and the handshakes filled its cold core. Spreading those too gave the 60.

## On separate machines

36 one-core machines with a round trip of at least 3 ms, 2,000 genomes of 20 Mb, and 500 censuses a second, which is five times the rate for each node at full size. A batch of 200 committed every 15 s throughout, and the nodes were four minutes old. One run, on the code of `b5c4158`; the release was not run beside it.

| 10 s after | a pause | a kill | a cut | the leader's pause | 8 nodes joined | otherwise |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 94 | 83 | 75 | 80 | 98 | **105** |

None of 60,000 failed. The faults do not show; the loads do. We expected garbage collections to be the cause. They took 16 ms at the median and 105 at p99, but only 9 of the 710 censuses over 90 ms spent a third of their time in one on their own gateway. The slow ones fell in the builds, on the machines whose median was slowest anyway: one machine had 170 of them, and the p99 of light censuses by gateway ran from 36 to 413 ms. A gateway's own stall cannot be hedged. On one node the compilers had taken 62 CPU s, the network thread 28 and builds 10.

So we tried other ways to put builds behind queries, switching every 2 s on four nodes pinned to a core each of a crowded machine, with loads back to back:

| build threads | p50 | p90 | p99, ms |
| --- | --- | --- | --- |
| nice 5 (kept) | 6.0 | 21 | 71 |
| the same, and slices of 50 ms for them and the compilers | 5.4 | 19 | 99 |
| `SCHED_IDLE` | 5.9 | 21 | 244 |
| nice 19 | 5.4 | 18 | 294 |

The lower priorities are far worse. We think that a starved thread holds up safepoints and locks, but did not show it.
