# Human-sized cohorts on the new index

## Why a rehearsal

The index, the calls and the loads had each been rebuilt and measured on the stand-in, or on 48 genomes of 3 Gb. Multiplied out, the parts said that 9,000 genomes would fit 400 machines and load in about the half hour wanted. A full run costs some 500 core-hours, so a part of it came first, driven by `scripts/cohort-run`.

A tenth, 900 genomes on 40 machines, is not a small copy of the whole. The first genome's text and its suffixes, 46 GB a copy, do not shrink with the cohort, so 40 machines would each hold ten times their real share of that. We used 100 machines of one core and 4 GiB, and five senders of eight cores.

## The first run, at `73643ed`

Each sender had one batch of 200. The first batch committed after 11:43. The other four were built as one, **and had not committed when the run was ended, 30 minutes after its start.** Nothing that went wrong had shown on the stand-in.

| minute | what | |
| --- | --- | --- |
| 0 to 1:20 | each sender sends its template | senders 80% idle |
| to 3 | uploads at 0.85 GB/s a sender | 40 of the 100 nodes take them, each a third idle |
| to 7:20 | uploads at 2.1 GB/s | more nodes have the template |
| to 11:43 | the first build, of 200 | bins 96 s, sections 55, suffixes 107, copies 6 |
| to 20:30 | bins of the other 800 | half the tasks done at 198 s, 192 of 200 at 413 s, the last after 523 s |
| from 22 | their copies, beside traffic | 425 of 428 ranges for five minutes |

### Uploads waited on too few nodes

The first guess, from the senders' 65% idle time, was the senders' link. It was latency: 16 streams, each 55 s a genome, of which 14 s were a node's CPU. Only a node that has the template can take a delta, and the sender gave it to each itself, 750 MB at a time. See [sending-genomes](sending-genomes.md).

### The compiler took 45% of the first build

Build threads run below the compiler's priority, and the ahead-of-time cache had been trained on a cohort too small to be deep, so it had no profile of that code.

### Stragglers were data, not machines

At 310 s, 16 of 17 sampled nodes were idle. We blamed the machines, whose speeds differ twofold, and that was part of it: a node had two tasks of 100 s each. But a profile of just the nodes still working at 430 s showed two in the tiler's search for a match and three in the marks' conflicts, one with 57% of its core in the collector. All were satellite families. An array at 3 Gb is sixty times as long as the stand-in's, and both costs grew faster than its length. See [edits](edits.md) and [marks](marks.md).

### The spreading tree collapsed

Three files of 320 MB were to go to 99 replicas. Under traffic a node sends 8 MB/s, so the writer's first children were late by the rule of three times the median, everybody went round them, and two nodes sent 23 and 31 GB. The interface counters showed it; no log line did.

### The promoters' section was ten times its estimate

Promoters are 2% of the text, and their plain entries were 2.7% of all. Their variant entries were 25%, 527 of 2,092 MB, and the next 800 samples added 960 MB. It is meant to lie on every node, so it caused the large files above, and took the memory of everything else. We suspected promoters inside satellites. The cause was the tiler again, which followed wrong copies of an array and so made an edit every 50 bases; see [sections](sections.md).

| one copy of 200 genomes | GB |
| --- | --- |
| text | 4.3 |
| regions, marks, directories | 2.6 |
| local suffixes | 20.4 |
| sections for all text, genes, promoters | 21.1, 9.0, 1.0 |

### Censuses

Traffic ran on the 200 samples while the other build went on, at 250 a second, which is the full rate for a quarter of the machines. None of 52,500 failed.

| | p50 ms | p99 ms |
| --- | --- | --- |
| the first two minutes | 24 | 151 |
| then, between faults | 18 | 116 |
| 10 s after a pause, a cut, a kill | 19 | 148, 135, 128 |
| repeats in genes | 145 | 491 |

Nodes were 72% idle, but had 200 to 600 major page faults a second: each held 2.9 GB and had 2.4 GB of cache, which the build's files kept flushing. A seek's first touch of its buckets was a quarter of all CPU.

21,240 counts were compared with the samples' text, and none was wrong.

## The second run, at `e384cf2`

Between the runs the tiler and the marks were bounded in satellites, nodes passed templates to each other, a core got four bin ranges in place of two, idle nodes took over long tasks, and copies were made to end. These came together, so the run does not say what each gained; their own entries have smaller trials. It also had 125 machines, and nine senders of 100 genomes. At 1,000 censuses a second its p99 was 193 ms between faults, and 240, 591, 151, 178, 104 and 103 after them. None of 240,000 failed, and 91,508 counts were right. It peaked at 4,000 a second, and one copy took 83 GB. Its windows are in `experiments/scaling/human-size.tsv`.

| | first run | second |
| --- | --- | --- |
| uploads | 1,000 in 440 s | 900 in 250 s |
| bins of 800 genomes, in one build | over 523 s on 100 cores | 105 s on 125 |
| the whole load | no commit in 30 minutes | 627 s |
| the promoters' variant entries | 527 MB at 200 genomes | 100 MB at 900 |
| text | 4.3 GB at 200 | 8.0 GB at 900 |

A genome now costs some 14 s of a node to stage and 16 to build, so 400 cores need 11 minutes for 9,000, before merges and the first build. That is arithmetic, not a measurement: no load of more than two builds has run at this size.

## What stood between this and the [full size](full-size.md)

1. **A template under traffic.** The hourly sender made no progress from 1:00 to 3:50. Its first four copies go at 8 MB/s, and once one had arrived, 28 of its 32 streams queued on the few nodes that had it, whose links then also had to pass the template on. Every load sends its own, though the cluster already stores that text. Letting templates pass at full speed would lift the p99; coding against a template that nodes keep between loads would avoid the transfer.
2. **Memory.** A node had half as many bytes of files again as it could cache, and the full size will be much the same. Single-copy censuses in genes, which call some 30 nodes, had a p99 of 300 ms against 120 in promoters.
3. **The minutes after a cohort turns deep.** The commit does not wait for the promoters' sections to reach every node: 35 s later they had 18 and 46 replicas of 125. The first minute of the traffic had twice the p99 of the last, and more.
4. **One cut of a node cost two windows of 450 to 480 ms,** and a second cut nothing. We did not find out why.
5. **`bench costs` printed nothing in 130 s** at this size, so a repeat's CPU at 3 Gb is not measured.
