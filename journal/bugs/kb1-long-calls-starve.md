# After a restart of all nodes, small queries stand for a minute

**State:** fixed

**Test:** `HeavyLaneTest.longCallGetsAThirdOfTheTimeWhileShortOnesKeepComing`

Found by the fault harness on five and six separate one-core machines; see [the fifth check](../fault-findings.md#the-fifth-check). Batches of motifs that take under a second stood until their deadline of 60 s, while shorter queries went by.

**Cause.** `HeavyLane` always gave the turn to the call that had had least. While calls of 4 to 64 ms kept coming, one that had had more got no turn at all. On a cold node, ordinary calls probably take that long.

**Fix.** The oldest call is owed half of the time for which younger ones pass it, and is paid in turns of 8 ms. So it gets a third of a crowded lane. Long calls that only wait for each other earn nothing, and a census still passes them at once.

A second suspect was real by reading. A heavy query rests in proportion to the time since its last rest, and that included its sleep for the shards' answers. The sleep is now left out. That has no test of its own.

**What was run.** All on one crowded machine, with each node pinned to a core.

| run | `bdbe2ca` | after |
| --- | --- | --- |
| a batch of 0.5 s beside twelve clients of small batches: its median and longest | 7.0 and 14.6 s | 1.6 and 2.1 s |
| the small ones meanwhile: their median, and how many | 0.13 s, 2,791 | 0.19 s, 2,091 |
| `faults watch --rough`, seed 5320, five nodes, two at half speed, all killed once: the longest query | 17.0 s | 5.8 s |
| the same with seed 5314 and six nodes | 32.4 s | 4.1 s |

Each is one run. **None reached the deadline, before or after,** so the long waits were reproduced but not the failure itself, and it is an inference that they have one cause. `faults run --only KILL_ALL` showed nothing on either build: it kills again within 40 s, before any query can time out. The first report also says that queries stood on after the traffic had stopped, which starvation alone does not explain. We looked again for a turn that is held across a wait, and found none.

The harness later learned to pin nodes and to stay calm after a fault. Both seeds were run again on the fixed build with `--rough --only KILL_ALL --isolate --calm 80`, two nodes sharing a core, and other work on all the cores. No query timed out or got 429.

| seed | nodes | answers | the longest query, during the restart |
| --- | --- | --- | --- |
| 5320 | 5 | 9,414 | 28.1 s |
| 5314 | 6 | 8,687 | 12.2 s |

Seed 5314 kept every rule. Seed 5320 broke `LOADS_MAKE_PROGRESS`; see [the sixth check](../fault-findings.md#the-sixth-check).

The test was seen to fail with the fix switched off: the long call got 1 ms of 3 s.

**Cost.** While long calls wait, short ones get two thirds of a saturated lane, where they had all of it.
