# Builds and upkeep on 400 machines

## The problem

The full size could be loaded once: 9,000 genomes of 3 Gb on 400 machines of one core. No load of more than two builds had run with such genomes. So we first went through the build and upkeep code with the run's numbers, and then read what the run showed. Figures of that run are from one load at `6ffd9c3`; [full-size](full-size.md) has the rest of it.

## Found by arithmetic, before the run

None of these was timed by itself, since the run had all the changes.

| what would have happened | change |
| --- | --- |
| A build of 2,000 genomes names 8,000 uploads, some 640 kB packed. Sent to 400 nodes at once, that fills the coordinator's link for 6 s, and 2 s without a ping's answer cancels a call. | At most 8 MiB of stages are under way. |
| The first build sizes the `variant` sections for 200 genomes, and they grow tenfold. About 25 ranges would have split. Each needs some 20 s to cut what the last build added, so all would miss a gap of 5 s and take turns one by one: 10 minutes without a build. | They start with eight times the ranges. The gap grows with the range, and while loads keep coming a range may reach twice its limit. |
| Those small ranges would have been joined into groups, and halved again. | Only what every node holds is joined during loads. |
| An idle node takes another's task only if that is longer than fetching the range, which it never is at 100 MB. | A task fetches only text and marks, a quarter of a range. |
| Sections were placed one at a time, beside those that they replaced, so all but the first got three copies. That is probably why the promoters had 18 replicas of 125 in the last run. | A build places them together, on the nodes of the dropped ones. |

We also feared the satellites. One chromosome of 130 Mb has ranges like the full size's, and 1,500 of them in one build showed no straggler: 39 s on 16 threads, with ranges of 23 to 52 MB.

The `variant` sections grew more than eight times after all, to 23 GB, and most of their 94 ranges were split once.

## What the load showed

| build, genomes | 200 | 2,000 | 400 | 2,000 | 2,000 | 200 | 200 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bins, s | 33 | 174 | 50 | 93 | 165 | 26 | 21 | 115 |
| suffixes and copies, s | | 59 | 23 | 45 | 45 | 12 | 18 | 30 |

The first two are from the coordinators' logs, and the rest from the senders', to within a few seconds. A ninth build had 800. An idle cluster thus builds an hourly batch in 40 s.

**Small builds ran while large ones waited.** We infer the cause from the code. Ten senders hear of their commit at the same moment, and send their next changes to ten nodes. One node wins the turn, and each of the others queued with its one change. A node that would have to queue now hands its changes over, and the winner waits 8 ms a node for them. That was not run at this size; the three small builds took 150 s of the load's 1,529.

**The coordinator looked silent, even to itself.** It went over 1,830 rows for every answer, pinged 400 callees twice a second, and sent every suffix task the files of all six sections. It now rests nine times as long as a pass took, and a task hears only of its section.

**Polling was not free.** Each of upkeep's steps went through all ranges twice a second. In a profile during a build, the steps took 7% of the CPU besides their merges. They now share one list of the ranges that concern their node, and beside queries they rest in proportion to their CPU. A profile under traffic then had 1.2%, but the catalog was not changing in that one.

**Every range was hot.** A range's heat was the wall time of its calls, summed over threads. On nodes that were slow with cold files, 63 ranges were being copied to further nodes at once. A range must now also have 30% of its node's time on queries.

**A seek in genes called 45 nodes**, which was 9 of a mean census's 15 calls. The genes' 20 GB lay in 129 groups, since no two ranges fitted an eighth of the cache. [Cells](cells.md) had rejected larger groups for their page faults, but nodes now keep only a run's sieves warm, which are two fifths of it. At 30% of the cache there are 47 groups in simulation, and each node holds 460 MB of genes in place of 160.

## Leaving the cache to queries

A node has 3.0 GB of files and 2.4 GB of cache, and [one thread](page-advice.md) keeps what queries read. The rest of the work should not fight it.

| option | verdict |
| --- | --- |
| Each gateway reads a range from the same replica, so that only one copy is cached | The other two would be cold at the very moment of a fault. Not built. |
| `MADV_PAGEOUT` after a bulk read | It would also drop the pages that the warming thread has mapped. Not built. |
| **The scrub and the checks at a start use direct reads** | The scrub alone had put 4 MB/s through the cache for ever, 8 MB to a fault. |
| **A copy's source checks each chunk** | It had read the whole file at full speed before the first. |
| **A node reads a new version's files when it hears of the commit** | The version shows 4 s later. Its first files are a minute old by then, which is when those machines drop a page. |

None of the three was timed by itself.

### An hourly batch beside 1,000 censuses a second

One run at `a3bdfe1`, in which a node was lost. The batch took 427 s, of which 145 came after its uploads.

| step | seconds | p99 of each 10 s, ms |
| --- | --- | --- |
| the last uploads | | 99 to 114 |
| bins | 50 | 250 to 280 |
| suffixes | 25 | 520 to 560 at the worst |
| copies: the promoters' new runs go to every node | 45 | 94 to 121 |
| merges, from 10 s after the commit | over 120 | 240 to 670 |

So the build is quick enough, and its tail is not. The suffix stage is the worst though it has the least data. Each of its 430 tasks asks some 700 pairs of nodes for a slice, and those calls run at the queries' own priority at both ends. Beside queries a task now makes three calls at a time, not twelve. That rests on reasoning alone, since the stage was not profiled. A shuffle in two steps would need a tenth of the calls, and was not built.

On a merging node the merge itself was under 1% of the profile. The warming thread was 24%: with old and new text the node had 5.1 GB of files, and their pages did not stay.

### The hourly merge

A batch of 200 was merged into the text of all 9,000 ten seconds after its commit. A block holds up to 16,384 samples, so all were decoded and written again. That was chosen when every file cost a count a look-up for each candidate. Counts now read excerpts that are decoded from all files, and a merge throws those away.

The stand-in and one more batch on one node, `bench costs`, three runs in turn on a quiet machine, CPU ms:

| | two files of text and marks | merged |
| --- | --- | --- |
| Alu-like, in genes | 45, 37, 40 | 46, 38, 36 |
| in promoters | 6.1, 5.3, 4.4 | 4.5, 3.8, 4.2 |

The merge took 85 CPU s, which at full size is 13 s on every node, and some 400 MB of copies each way at 8 MB/s. So a node that serves queries now waits until the new text is an eighth of the old. The price is up to a quarter more CPU for a repeat in promoters.

### A lower priority gained nothing that we saw

We guessed that a repeat's gateway would be slowed by a third beside a build, and compared nice 2 and 5 with 12 and 15, on 16 nodes with a core each of a quiet machine. At 300 censuses a second, the p99 was 16 and 17 ms against 19 and 18, and 11 to 13 without loads. But no batch reached its commit in the time measured, so that speaks only of uploads. The priorities stayed.

## Joins and losses

In a simulation of the placement at full size, a repeat still calls 134 nodes after one is lost. Four rounds of 25 new nodes copy 1.9 GB to each, and a repeat then calls 177, where 167 is the least possible.

Twelve nodes on a crowded machine had 3,200 genomes of 10 Mb, with ranges and caches scaled down, and 100 censuses a second. While a batch loaded, two were paused for 6 s and a third was lost, 8 s apart. Then another was killed for good, and three joined.

| | |
| --- | --- |
| failed censuses, wrong counts | 0 of 27,000, 0 of 21,579 |
| the build alone, and with the three faults | 7.6 s, 19 s |
| all ranges had three copies again | within 45 s of the kill |
| the new nodes had their share | within 38 s of their start |
| p99 of each 10 s during that repair | 21 to 56 ms |
| during the joins, and after them | 10 to 20 ms, and 8 to 15 with one window of 126 |

A fault thus costs a build about 4 s: the 2.5 s until the node is silent, and its task.
