# The full size

9,000 genomes of 3 Gb on 400 machines of one core and 4 GiB. [Human-size](human-size.md) has the runs at a tenth that came before, and [the scaling page](../docs/scaling.md) the figures that stand. This entry has the bottlenecks in the order that we met them.

## One load, several builds of the program

The machines cost some 460 core-hours an hour, so we could have them for under two hours, and load them once. We could either finish tuning and then measure, or load early and tune against the real thing. We froze the stored layout, loaded at `6ffd9c3`, and restarted the loaded cluster twice on newer code, at `a3bdfe1` and `cea6043`. A restart took four minutes. That was the right choice: the worst fault below had shown neither on 125 machines nor in the simulation. Its price is that each restart brought several changes, so the run does not say what each gained.

## A last rehearsal, on 40 machines

No load of more than two builds had run at 3 Gb. Three senders of eight cores sent batches of 100 to 40 machines at `f820799`, and were stopped at 1,100 genomes.

| build, genomes | 100 | 200, turning deep | 100 | 200 | 200 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 266 | 309 | 151 | 154 | 203 | 298 |

Merges and splits ran, and nothing stuck. Once deep, a genome cost 31 to 60 s of a node, with the uploads and merges beside it. That makes 12 to 23 minutes for 9,000 on 400. We had decided to go on before the last two builds ended, from a hopeful 26 s. The shared text's suffixes were 70% of the first two builds, and do not grow with the cohort.

## The load: 1,529 s

23 senders had 160 cores in all. The smallest sent one batch, and the others two each.

| minute | what | bound by |
| --- | --- | --- |
| 0 to 5 | the first batches upload | the senders' CPU: at minute 7, 22 of 23 had no idle time |
| to 9:31 | the first build, of 200 | its longest suffix task, 111 s where the mean was 37 |
| to 14 | the second batches upload, beside a build of 2,000 | the senders, and one bin task of 158 s where the mean was 30 |
| to 25:29 | seven more builds, of 200 to 2,000 | not profiled; three small builds that ran while large ones waited |

Over the last seven builds the cluster took 9.5 genomes a second, against 0.95 on 40 machines over their last four. That looks linear, but it is from different commits and with far larger builds, and the 40 were staging uploads throughout. The first commit came after 37% of the time. Smaller first batches would start the builds sooner; we kept 200, as the target has it. [Upkeep at full size](upkeep-at-full-size.md) has the builds.

One copy came to 263 GB, where we had expected 280 to 300. [Satellites](landmarks.md) had been stored several times over, which was found an hour before.

## Cold nodes

Traffic began two minutes after all nodes had restarted. The p99 of its first windows of 10 s was 8.5 s, 2.2 s and 485 ms, and 20 of one generator's 12,500 censuses passed their deadline, 19 of them repeats. After 100 s it was 139 ms. The compiler had 45% of a node's profile five minutes after its start: a gateway sees 2.5 censuses a second, so it takes long to earn compiled code. At the second restart we began at 200 a second, and the p99 stayed under 500 ms.

**This is not solved.** A whole cluster that restarts needs a few minutes of light traffic.

## The collapse at 3,000 a second

The first ramp failed or refused a tenth of its censuses at 3,000 a second, at one generator half of those with `RANGES_UNAVAILABLE`, though every replica was up. Our first guess was a node with a hot range, or one out of heap. The slow nodes held ordinary ranges, and none had run out. Then a log of slow steps from all gateways showed calls that a node had held for 0 to 5 ms coming back after 3 to 4 s, and its two fellow replicas "unconnected".

A node that fell 2 s behind had its connections dropped by 400 peers, and their handshakes kept it behind. See [wide-steps](wide-steps.md#three-ways-to-collapse).

| offered a second | answered at `a3bdfe1` | at `cea6043` |
| --- | --- | --- |
| 3,000 | 2,684, p99 5.1 s | 2,955, p99 0.7 s |
| 6,000 and 5,500 | 2,023, p99 9.5 s | 5,341, p99 1.0 s |
| 9,000 and 10,000 | 6,591, p99 8.3 s | 9,460, p99 3.5 s |

## The batch's tail, and a heap that took the cache

At `a3bdfe1` the hourly batch left the p99 near 110 ms while it uploaded, but raised it to 250 in the bins, 530 in the suffixes and 240 to 660 for three minutes of merges. We expected to find the merges' CPU. On a merging node they were under 1%; the kernel had 40%, and the thread that keeps files warm was reading them again and again.

A histogram then showed **110 MB of live objects in a heap that had grown to 1 GiB**. On one core a busy minute passes the collector's default limit of 8% of the time, it grows the heap, and nothing shrinks it. That was a fifth of the page cache. With `GCTimeRatio=3`, a node under 5,500 censuses a second had 786 MB of anonymous memory, where two had had 1,255 and 1,362 under load before.

The machines also drop file pages that lie unused for a minute, whatever is free. That may be why they had major faults at a tenth of the size. [Warm files](page-advice.md) are touched every 12 s.

| p99 of each 10 s, ms | `a3bdfe1` | `cea6043`, with a fault every 30 s | the same, with background threads at nice 19 |
| --- | --- | --- | --- |
| uploads | 98 to 134 | 76 to 112 | 87 to 106, mostly before the change |
| bins | 224 to 269 | 155 to 204 | 112 to 179 |
| suffixes, the worst | 537 | 286 | 115 |
| the minute after the commit, the worst | 661 | 421 | 481 |
| back under 135 after the commit, s | 220 | 50 | 40 |
| the whole run | 211 | 131 | 124 |
| failed | 2 of 900,000 | 1 of 520,000 | 0 of 480,000 |
| the batch, s | 427 | 399 | 390 |

Between the first two columns came the smaller heap, no merge of all text beside queries, three pulls at a time in place of twelve, and a warming thread that backs off.

The third column lowered the threads' priority from outside, 240 s into the batch. It took the build's tail nearly away and cost the batch nothing, where a trial on one machine had shown no gain. It is one run, and the default stays: even nice 12 [starved loads](load-protocol.md) on busy nodes. To try it, add `-XX:JavaPriority1_To_OSPriority=19 -XX:JavaPriority2_To_OSPriority=19` to `SEQSHARD_JAVA_OPTIONS`.

Priority did nothing for the minute after a commit. Every range then has new files, whose [excerpts](excerpts.md) are decoded by the first repeats, and the small merges begin. We did not profile that minute. It has the worst window of both runs.

## Machines fail by themselves

Eight machines vanished in 95 minutes, about one in twelve minutes, with their logs. We do not know why; their host may have taken them back, or found them short of memory, since the page cache keeps every one full. No range was lost, and every batch committed.

One machine did not fail but became several times slower, with a quarter of its time stolen. That was worse than any fault we made: about one census a second passed its deadline at every rate, until we killed the node. The cluster goes round a silent node, but keeps giving work to one that crawls. **Not solved.**

## The peak

On warm nodes, 3,000 a second were all answered with a p99 of 160 ms, and from 4,000 repeats were refused. At 5,500, in an earlier ramp of the same build, the one node that we watched was 45% idle, and its JVM had a third of the core. The tunnel, the machine's own agent and the kernel's threads had a fifth.

So the limit is not the cluster's CPU. A repeat calls 134 nodes, and one crowded node makes every gateway refuse repeats, even if its two fellows are free. Refusing only when all replicas of a range are crowded is the obvious next rule; it came too late to be tried on the machines. From 7,500 a second, popular motifs in promoters also waited for seconds, which we put down to the three replicas under the most popular.

Even with those mended, 20,000 a second would leave 20 ms of a machine for each census. The node above spent about 40.

## Nodes that join

The release had failed 748 censuses when 100 nodes joined. None failed now, and the simulation was right that the tail still suffers: one window, some 60 s after the start, had a p99 of 1.6 s. We guess that the new nodes then got their first repeats, on cold code and cold files; we did not look.

## The measuring

- On 125 machines, a command sent to all at once had coincided with a slow second at every gateway. Faults were scheduled beforehand on the machines concerned, and a cut was made by dropping all that one machine sends.
- The nodes' CPU for a single question is of little use here: reading their metrics and their idle work kept 28 cores busy.
- The reports of the runs that the scaling page does not plot are `full-hourly`, `full-faults-nice-19`, `full-rates-cold` and `full-join` in `experiments/scaling`.
- No cluster waited for a check. Generators saved the counts of drawn samples, and those were compared with the text afterwards, at about 45 CPU s a sample.
