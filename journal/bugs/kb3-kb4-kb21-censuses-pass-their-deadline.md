# A few censuses pass their deadline after a killed leader, on cold nodes and past the peak

**State:** not reproduced

**Test:** none that fails. `ClusterSimulationTest.overloadIsRefusedAndWhatIsAdmittedEndsSoon` now also holds every answer to the deadline, and passed before too.

All three come from [the run on 400 machines](../full-size.md), where a census had 10 s. One of 520,000 passed that after the leader was killed (KB3). After a restart of all nodes, 20 of 12,500 did, nearly all of them repeats (KB4). Past the peak rate, 4 to 10 a second did where 429 was due (KB21).

**On real nodes.** Five that each saw one core, on one crowded machine, with 1,500 genomes of 400 kb in 19 ranges. `bench` sent the traffic and checked the counts, and the audit logs gave each outcome. One run each.

| | sent | answered | 429 | anything else | slow answers |
| --- | --- | --- | --- | --- | --- |
| KB3: 200 a second, the leader killed twice | 6,000 | 6,000 | 0 | 0 | the longest 121 ms |
| KB4: 1,500 a second as soon as all had restarted | 37,500 | 23,046 | 14,454 | 0 | |
| KB21: 2,000 and then 6,000 a second | 96,000 | 24,743 | 71,257 | 0 | p99 0.8 and 2.2 s |

**In the simulation.** `FullSize` with 400 nodes on shared cores. In the 20 s after the leader was killed, with two seeds, none of 40,000 censuses failed and the longest took 2.0 s. At 4,000, 10,000 and 16,500 a second every census was answered or refused, and the longest took 2.8 s. It has no restart of all nodes, so KB4 was not tried there.

**Why it may not show.** The causes may be gone. [Long calls starved](kb1-long-calls-starve.md) behind short ones, which fits repeats on cold or crowded nodes, and [one slow machine](kb2-crawling-node.md) cost a census a second in that same run. Both have been fixed since. But that is an inference, and these tries are weak in three ways:

- A repeat in so small a genome costs little more than any census. At full size it calls a third of the nodes.
- The simulation has its own shards, so it does not run `HeavyLane`.
- All tries of KB3 together are a tenth of the censuses among which one failed.

A test that is marked to fail would have to fail, so there is none.

**Left.** A query may wait 10 s for a place, whatever its timeout, so one with a timeout of 10 s or less can pass it in a queue. KB21 also says that loads run 8 to 12 times slower under overload. Queries go first on purpose, and we did not measure that again.

**Seen on the way.** In both simulated runs, 13 to 21 censuses got `NO_QUORUM` in the 10 s after a cut had healed. We did not check that they were all sent to the node that had been cut off. While 100 cold nodes joined, 3 and 19 of 10,000 got 429.
