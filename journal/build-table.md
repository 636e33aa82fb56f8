# A build as a table of tasks

## The problem

A build was one call to each builder, and any failure ended it. That was chosen for its single recovery path, and it fails as soon as builds outlast the time between faults: on 132 machines with two faults, no batch committed in 8 minutes. Three more things showed at the same time. Builds ran one at a time, so 100 more machines did not help. A first build had 32 ranges however many cores there were. And with packets dropped between two of three nodes, a load gave up after 90 s.

The fault harness passed all the while, since no promise said that a load must ever finish. It now has one, `LOADS_MAKE_PROGRESS`. On the old code it broke at once: with one link cut for a minute, two loads waited 69 and 75 s.

## Roofline

A batch of 200 genomes is 600 Gb, and should take 40 s of 400 cores: 37.5 Mb a core second for everything. This is where a node's CPU went over six batches of 16 × 300 Mb on five one-core nodes of a crowded machine, at `e7be2de` with this change:

| work | share | Mb a CPU second, if it were all |
| --- | --- | --- |
| tiling, regions, marks and sorting | 26% | 270 |
| network, and writing copies | 18% | 380 |
| cutting uploads | 17% | 405 |
| the JIT compiler | 17% | |
| merges | 16% | 430 |
| all | | 69 |

So the CPU suffices only if cores are busy over half the time. The design is therefore about waiting, and not about any one loop. Between separate one-core machines a byte cost some 12 ns at each end, so a node moves at most about 45 MB/s each way, with nothing left over.

## One row for each range

A stage gives each range one task. A task is finished when two nodes have its files and staged suffixes, and only an unfinished one runs again. The table does no input or output: time, chance and calls come through `World`.

The steps of a build stayed a plain sequential script. A declared graph of tasks would let the table run a finished task again, and all that depend on it. But that happens only after two faults on one row, and the suffix stage's ranges depend on the results of the one before. So the table throws in that case, and the script starts again with **recall**: every task has a key, a hash of its inputs and of all earlier results, and each node remembers its results by key. The same mechanism serves a refused commit and a new coordinator, whose build inherits the old one's claim on files. Nothing need be invalidated, since a changed input is another key.

A fault is met in three ways, the first that applies: the order fails; the node is silent to the coordinator for 2 s; or the task is late and another replica is idle. A copy names all holders, and so goes round a cut link without the coordinator knowing of it.

Staged suffixes moved from scratch space into the node's store, so that they are copied, claimed and cleaned up like any file. That costs a sync, and they lie there half a minute longer.

### What the simulation found

`BuildTest` strikes each of eight faults at every order of a first and a second build, on three and five nodes. Each try at a task gives other files there, so a run merged from a lost try's suffixes would show.

- We first hedged at three times the mean. On real machines a stage then stood at 79 of 80 tasks, while the other replicas were idle. At 1.5 times and 1 s of slack, the simulation made five tasks twice after one pause: every task that pulled from the paused node looked late before the node looked silent. The slack is now longer than that wait.
- A node whose disk stalls while it answers pings cost 15 s, more than we had guessed, since its open copies are allowed 1 s a megabyte. A shorter wait would copy whole ranges to stand-ins whenever links are congested, so the bound in the test was set to the design's 20 s for that fault.
- With a node of ten failing every 30 s, a build of 200 s took twice as long. A finished task had been copied to a second node once, and two faults minutes apart took both. A keeper that fails is now replaced, with the results of all stages. Ten seeds then took 1.20 to 1.56 times as long, nine of them under 1.5; the test runs the first three.
- A build of 800 genomes on 100 machines stood at 427 of 428 copies for minutes after a node was killed, and never committed. Its logs were lost, so the cause is inferred. The simulation shows two ways to it: the commit waited for every replica that repairs added meanwhile (22 s for 4 among twelve nodes, ending only when every node had a copy), and a stuck copy was allowed 1 s a megabyte (589 s for 500 MB). It now waits for each row once, and for at most a minute without headway.

The harness then found what the simulation cannot, since its catalog is always in reach. With the link between the leader and one of five nodes cut, two loads waited 68 s. That run's logs were lost, but a test showed that such a node could make no catalog entry, while it still counted as up and so would keep its turn at the build. It now has another voter pass its commands on.

## Slow machines

On 100 machines whose speeds differed two to three times, half of a stage's 200 tasks were done at 198 s, and at 310 s nearly all nodes were idle. Only a range's three replicas could take its task, and those are often the same three for all of their ranges. The simulation has 45 nodes that are one to three times as slow as the fastest, and gives the bins' time over that of a perfect share, for three seeds:

| | two ranges a core | four |
| --- | --- | --- |
| replicas only | 1.50 to 1.66 | 1.41 to 1.63 |
| any idle node, and racing slow nodes | 1.31 to 1.39 | **1.14 to 1.21** |

Smaller tasks alone were the obvious cure, and gained almost nothing. A node that is no replica must fetch the range first, so it is asked only if the mean task is longer than that would take beside queries. The loser of a race is stopped. None of this helps a task that is slow for its data, such as a family of satellites; the largest ranges merely start first.

That run also began to split suffix ranges right after its first build. Every run gave its samples at the same 64 quantiles, so a section could have no more than 64 ranges of any size. Each run now starts its samples at a place of its own.

## Overlap, or build as one

| option | verdict |
| --- | --- |
| Start a range's next task as soon as its last is done | Dictionaries are append-only, so a build would rest on uncommitted text, and one refusal would undo all after it. Not built. |
| Pull a batch while it waits | Hides a tenth of a build now that genomes travel as deltas. Not built. |
| **Build all that wait as one** | Chosen. The fixed costs, files and merges are shared too. |

A node hands its change to the node that builds next. At first it went to the one that was building, and three senders were then seldom grouped: each change arrived alone at a node that had to queue again, so three nodes took turns for ever. One catalog entry makes a version for each change. Changes that name the same sample are kept apart, so each can be worked out against the same state. If one is refused at the commit, the rest are built again, since its samples are in the files. A hand-over without an answer may yet commit, so any later failure of that change is reported as an unknown outcome.

A new coordinator gets the changes in another order, or other ones, so the keys differ and a shared build starts again. With one node in 400 failing every 30 s, that strikes one build of 200 s in sixty.

## Fanning out

The grid of relays is gone. It was never timed, sent every byte twice, and each relay was one more node whose failure ended a build. Without it a node makes one call to each holder for each task, over connections that stay open. Three copies are made by direct orders. The spreading tree stays for ranges with more replicas than that, where the coordinator would otherwise send tens of thousands of orders, and for merges.

## Splits and merges

After 45 batches back to back, one range had 137 files and four times its limit. A split held its node's only merging thread until it found a gap between builds, and steady loads left none.

| option | verdict |
| --- | --- |
| Split as a task of the build | Rewrites 256 MB on the critical path of nearly every batch. |
| Split during a build, and cut the build's files afterwards | Needs a new kind of task, and a fence against splits that keep refusing the commit. |
| **One gap for all that are ready** | Chosen. A split waits on a thread of its own, and notes itself in the catalog; the next build waits while such splits are being made. |

Starting with four ranges a core avoids most splits of bins: 1,500 ranges hold 400 GB.

## Measurements

40 machines of one core and 4 GiB, two senders, batches of 16 genomes of 3 Gb, no queries, at `e7be2de` with the table and the split gap; one run. Machines differed by up to a factor of two.

| build | bins | sections | suffixes | copies | all, s |
| --- | --- | --- | --- | --- | --- |
| first | 40 | 58 | 86 | 10 | 193 |
| second | 37 | | 17 | 17 | 72 |
| third | 17 | | 13 | 10 | 40 |

No order failed, and no range had over 14 files. We had expected builders to be short of CPU. Three of four sampled nodes were idle half the time, with 6 to 10% of the core in build threads and about 25% in the network. The fourth took uploads, was saturated, and lost a tenth to a fifth of its time to its host. Every stage waited for nodes like it. That led to hedging sooner, to build threads that go before uploads and merges, to twelve pulls at once in place of four, and to one partner for each builder, which should halve the calls of a shuffle. Those four were not timed, singly or together, and neither was the pause for merges.

[Later runs](upkeep-at-full-size.md) had 400.

`experiments/load-speed/builds.sh` ran on a machine whose load was 50 to 200 on 32 cores, so only large ratios mean anything. With six nodes and three senders of 200 Mb genomes at `4f0d5e9`, 216 samples took 202 s, then 143 s with a node paused or killed every 30 s, then 97 s. The machine's other work explains the order. Builds in which orders failed took 9 and 13 s, against 8 to 14 for the others of that round. The fullest range had 27, 46 and 31 files after each round.

## The floor is still only a weight

Three nodes at `e1d81e7` were sent 8,000 censuses a second, of which they answered 580. Uploads then took some eight times as long as on idle nodes, and a build's bins 22 s in place of 3. We estimate that load threads had 3 to 4% of each core, which is no better than before. The likely reason is that a weight gives no fixed share when refusing keeps many threads busy. A true floor needs admission to hold work back while a load's threads are short of their share; that was not built.
