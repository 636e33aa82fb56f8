# The baseline

Runs that compare commits, oldest first. [Performance](../docs/performance.md) has the present figures.

The tag `first-census` is `62164470b2fe595893014e80d79de9a26423d0c8`, the first commit that answered the
traffic end to end. It keeps three copies on eight nodes, at stride 2.

Its first run was on a crowded machine, at a load average of 100. It loaded 200 genomes of 50 Mb in 66.9 s
into 3.9 GB, and answered 20,000 censuses at 1,000 a second with 0 of 33,525 checked counts wrong: p50 57 ms,
p99 3.6 s. The runs below show that this tail was the machine's.

## Against `8865a17`

An idle virtual machine with 32 AMD EPYC cores ran the two commits in turn, each time on a new cluster:

```sh
./seqshard up --nodes 8
./seqshard synth --load --samples 200 --size 50M
./seqshard bench --size 50M --rate 1000 --warm-up 25 --seconds 15 --check 4
./seqshard bench --size 50M --rate 100 --warm-up 1 --seconds 3 --check 1
```

CPU is user and system time. For the traffic it counts the nodes and the client over the first 14.5 measured
seconds. `8865a17` had its ahead-of-time cache, as a release does; `first-census` has none. These are all the
runs, in order. None had a failed census, and the traffic's checks found no wrong count.

| commit | load, s | its CPU s, nodes + client | p50, ms | p99, ms | max, ms | answers a CPU s | p50 at 100 a second, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `first-census` | 28.1 | 567 + 98 | 3.58 | 15.7 | 43 | 165 | 4.27 |
| `8865a17` | 19.9 | 335 + 107 | 2.28 | 12.0 | 67 | 294 | 3.05 |
| `first-census` | 21.9 | 458 + 50 | 3.29 | 13.5 | 39 | 184 | 4.15 |
| `8865a17` | 23.0 | 374 + 119 | 2.45 | 11.8 | 61 | 302 | 3.48 |
| `first-census` | 24.9 | 504 + 60 | 3.36 | 15.9 | 32 | 173 | 4.04 |
| `8865a17` | 20.6 | 347 + 88 | 2.04 | 11.4 | 63 | 334 | 3.17 |

By the medians, a CPU second gives 1.7 times the answers, p50 fell by a third and p99 by a quarter, and a first
load takes 22% less CPU. None of those ranges overlap, and the newer code also checks every byte that it reads.
The load's wall times do overlap.

Three things got worse. The slowest census rose from 39 to 63 ms, and we did not find why. The client, which now
packs its uploads, takes 107 CPU s for 60. And the eight nodes' folders held 4,270 MiB after each run, against
3,975, though one copy of the index is half the size (0.70 GB for 1.38). We did not break that down into replicas
and files that await clean-up.

## The headline figures, before and after

The first column is what the manual gave before: three runs of the tail at `b8ef755`
and `49be2c3`, and one of `bench peers` at `c892e65`. They ran on the same kind of machine, but not in turn with
the second column, and `bench peers` has [changed its method](motif-batches.md#the-method-changed-too) since.

| | before | `8865a17` |
| --- | --- | --- |
| p99 between faults, ms | 99.5, 85.8, 87.0 | 42.3, 29.8, 28.4 |
| worst p99 after a fault, ms | 86, 83, 95 | 31, 44, 29 |
| a batch during that traffic, s | 9 to 40 | 16 to 63 |
| one census, ms | 1.88 | 0.82, 0.95 |
| motifs, µs each | 100 | 51.6, 58.6 |
| repeats counted, ns a hit | 24.4 | 25.8, 25.4 |
| repeats listed, ns a row | 548 | 285, 268 |
| join, million intervals a CPU second | 11.7 | 17.3, 20.5 |
| loading, Mb a CPU second | 44.2 | 81.9, 79.2 |
| mixed traffic, answers a CPU second | 328 | 487, 453 |
| bytes a base, 1,064 related | 0.0348 | 0.0382 |

Counting gained nothing, and the index grew by a tenth. The tail is not a like-for-like gain: loads now give way
to queries, so a run finished 3 to 5 batches beside the traffic where it used to finish 7 to 10.

Three runs of `bench peers` were planned. Our time limit ended the first in its last step, the size of unrelated
genomes, and left no room for the third.

## Against `c94d580`

The same machine type and the first three commands, at an earlier commit. None of the runs had a failed census or
a wrong count.

| commit | load, s | its CPU s, nodes + client | one copy, GB | p50, ms | p99, ms | max, ms | answers a CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `first-census` | 23.7 | 524 + 89 | 1.38 | 3.12 | 12.8 | 33.6 | 190 |
| `c94d580` | 18.6 | 374 + 68 | 0.65 | 5.68 | 14.1 | 29.0 | 128 |
| `first-census` | 22.4 | 517 + 58 | 1.38 | 3.10 | 13.6 | 34.4 | 189 |
| `c94d580` | 18.0 | 357 + 68 | 0.65 | 3.47 | 10.4 | 27.3 | 185 |
| `first-census` | 22.5 | 512 + 55 | 1.38 | 3.80 | 16.1 | 38.3 | 160 |
| `c94d580` | 17.6 | 355 + 75 | 0.65 | 4.01 | 10.6 | 34.2 | 169 |

The index is 53% smaller, and a load takes 20% less time and 25% less CPU. A census did not get cheaper: the
medians are 189 answers a CPU second before and 169 after, and p50 rose from 3.1 to 4.0 ms. The ranges of
these and of p99 overlap, so three runs show neither a gain nor a loss. The work between the two commits was
tuned on a crowded machine, and its gains there for queries do not show on an idle one.

## Where a census's CPU went

Each of eight nodes takes all 32 cores for its own, so the guess was that idle threads spin, and that fewer
would cost much less. It was wrong. At `b8ef755`, one run each on the same data, these are the CPU seconds of
all nodes for 10,000 censuses, from about 30 to 40 s into the traffic:

| node options | all | of it system | network threads | virtual threads | JIT | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| default, on the nodes that had just loaded the data | 66.3 | 12.2 | 21.3 | 18.5 | 13.7 | 12.7 |
| `-XX:ActiveProcessorCount=4`, restarted | 62.7 | 14.8 | 20.0 | 17.2 | 13.9 | 11.5 |
| that, and 4 carrier threads for 16, restarted | 60.4 | 13.5 | 20.0 | 16.9 | 12.5 | 12.5 |

The differences are within the spread of the first table, so the options stay. The compiler still takes a
fifth, as each of eight JVMs compiles the same code. Network threads take a third. Three nodes that had run
for minutes gave about twice as many answers a CPU second on five times the samples, which suggested that
calls and compiling cost more than the search. [Admission](admission.md) and [start-up](start-up.md) follow
that up.

## Before and after landmarks

`bench peers` at full size, with `--bowtie-samples 8`, in three alternating runs on an idle 32-core machine.
[Landmarks](landmarks.md) are the largest of the changes between the two commits.

| | `8865a17` | `24db470` |
| --- | --- | --- |
| mixed traffic, answers a CPU second | 499, 410, 448 | 655, 563, 586 |
| repeat hits counted, CPU ns a hit | 25.5, 25.4, 22.2 | 17.8, 19.5, 16.2 |
| bytes a base, related | 0.0382 | 0.0281, 0.0278, 0.0278 |
| motifs, CPU µs each | 58.5, 64.1, 55.5 | 56.0, 55.7, 61.5 |
| one census, ms | 0.79, 0.91, 0.85 | 0.88, 0.80, 0.74 |
| repeat hits listed, CPU ns a row | 257, 289, 273 | 287, 235, 260 |
| region join, million intervals a CPU second | 17.7, 20.3, 21.1 | 20.4, 21.4, 20.6 |
| loading, Mb a CPU second, median of five batches | 71.7, 73.5, 75.5 | 74.7, 79.6, 71.1 |

Only the first three rows moved by more than the spread. A single run on another machine had shown a census
of 0.49 ms, 191 ns a row and 107 Mb a CPU second, which looked like gains and were that machine's. It also gave
only 448 answers a CPU second, which we cannot explain.

## What release 0.1.0 published

All from `24db470`, with the ahead-of-time cache. The table above has its `bench peers` runs on one machine. The one run
on the other had all 64 samples' bowtie indexes:

| | seqshard | bowtie 1.3.1, bedtools 2.30.0 | where our CPU went, at earlier commits |
| --- | --- | --- | --- |
| one census, ms | 0.49 | 65 | |
| motifs, CPU µs each | 60 | 10,600 | seek 55%, matching 15% |
| repeat hits counted, CPU ns a hit | 14.3 | 5,430 | matching 53%, seek 18% |
| repeat hits listed, CPU ns a row | 191 | 5,430 | moving rows, over half |
| region join, million intervals a CPU second | 19.9 | 2.01 | index 44%, compiler 17% |
| loading, Mb a CPU second | 107 | 1.07 | |
| bytes a base, 1,064 related and 4 unrelated | 0.028 and 3.26 | 1.23 | |

Three runs of `scripts/tail-benchmark` on an idle 32-core machine had no failed census. The p99 was 13 to 16 ms between
faults and 10 to 13 ms after them, and 32 to 36 ms for repeats in genes. A batch of 200 took 5.4 to 7.2 s before the traffic
and 14 to 57 s during it, and three copies were back 26 to 29 s after a node was lost. That flattered the design: with 288
genomes of 3 Gb on separate machines, the p99 was 390 to 580 ms. The benchmark has not been run on an idle machine since.

One run each on eight cores of a busy machine compared the cohorts, at 500 censuses a second on fresh nodes:

| | 200 related | 200 fragmented | 8 unrelated |
| --- | --- | --- | --- |
| bytes a base | 0.051 | 0.058 | 3.36 |
| first load, Mb a CPU second | 50 | 46 | 3.2 |
| p99, ms | 7.6 | 7.5 | 7.4 |
| nodes' CPU a census, ms | 3.8 | 3.5 | 4.0 |

## What edits and sections cost other cohorts

`72c3c20` and 0.1.0 loaded each cohort side by side, into two fresh nodes each, on eight cores of a machine whose load was
50 to 150. [Performance](../docs/performance.md#other-cohorts) has the table. The bytes of each step had been weighed alone, and
mostly on the whole stand-in or on 64 genomes. Two losses showed only now.

**A cohort that has just turned deep takes 1.8 times the bytes.** At 100 samples the dictionary's entries go from stride 4 to
stride 2, are kept [a second time with their bins](sections.md), and again for each track. That is a fixed cost: with 1,000
genomes one copy took 1,371 MB, where 0.1.0 took about 1,490 for 1,064. A later default for `--deep-at` would spare the cohorts
in between. We left it, since 200 human genomes already need the promoters' section and local seeks for their
repeats. For small genomes the loss is under a gigabyte; for 200 of 3 Gb it is some 25 GB a copy, by proportion.

**Four unrelated genomes take 1.4 to 1.7 times the nodes' CPU to load.** In one profile of each build, of 59 and 79 CPU seconds, building the
bins and their suffix entries rose from 13 to 21 and the compiler from 21 to 26. We did not find why the first rose. The
waits were 19 to 27 s before and 21 to 29 s after.

## The whole stand-in, from `17bd39a` to `d499ba1`

[The first run](edits.md#what-was-missed) gave 131, 110, 26 and 293 ms for the four censuses, and the last has medians of 94, 63,
9.5 and 146. Not all of that is the code: the last started fresh nodes and warmed them for longer, on another machine of
the same kind. 0.1.0 was to run in turn with it, and `experiments/census-costs/stand-in.sh` can do that, but a second load did not fit
the time. So the gain over 0.1.0 on the stand-in has never been measured side by side.

One copy fell from 0.0118 to 0.0104 bytes a base: regions from 1,546 to 721 MB and text from 1,342 to 1,081. The suffix ranges
seemed to rise from 944 to 1,492 MB, but the first figure was probably short. Both builds later wrote 141 MB of them for the same
3,000 genomes of 4 Mb, and the stand-in's `plain` sections alone are 924 MB.

The first quiet `bench peers` against 0.1.0 also came last, and showed that 64 genomes pay for the design: 1.30 times the CPU for
motifs, 1.16 for listing, and 0.73 and 0.75 of the rate for the join and the first batch. Runs on the crowded machine had put
motifs about level. We keep the design, since it is the full cohort that matters most. TLS between nodes on loopback is new and
may be part of the loss; that was not tested.
