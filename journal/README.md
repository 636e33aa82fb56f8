# Journal

One entry for each design decision: the problem, the options tried and their numbers. Figures are those of the time; [the manual](../README.md#documentation) describes today's product.

[bugs](bugs/README.md) has one entry for each bug: how it showed, its cause, the fix and the tries that failed. [cost-of-the-fixes](cost-of-the-fixes.md) times a census before and after them.

## The index

| entry | about |
| --- | --- |
| [why-this-index](why-this-index.md) | one sparse suffix array over the distinct text |
| [partitioning](partitioning.md) | suffix ranges against a local FM-index |
| [why-these-bins](why-these-bins.md) | how genomes are cut |
| [landmarks](landmarks.md) | keeping one locus in one family as the cohort grows |
| [tiling](tiling.md) | how a bin finds its text in a dictionary |
| [span-layout](span-layout.md) | how 0.1.0 stored spans |
| [edits](edits.md) | storing and counting variants where they lie, and whether substitutions get suffix entries |
| [suffix-entries-and-seeds](suffix-entries-and-seeds.md) | entries, seeds and the stride |
| [sections](sections.md) | filtering before candidates travel: arrays for tracks, and repeats found in their bins |
| [page-advice](page-advice.md) | `MADV_RANDOM` with files larger than memory, and keeping the busiest in it |
| [small-cohorts](small-cohorts.md) | when to turn deep, short motifs, and what else the new index had made slower |
| [motif-batches](motif-batches.md) | batches of motifs, and checks in the seek |
| [marks](marks.md) | region tests without positions |
| [exact-marks](exact-marks.md) | tracks that differ in every sample |
| [counting](counting.md) | from candidates to counts and rows |
| [excerpts](excerpts.md) | counting repeats from decoded text on the heap, and why cheaper reads were not enough |
| [checks-on-read](checks-on-read.md) | noticing damage to a mapped file |

## Regions

| entry | about |
| --- | --- |
| [interval-index](interval-index.md) | the index and its joins |
| [halo](halo.md) | regions beyond a bin's reach |
| [region-bytes](region-bytes.md) | packing regions, labels and lower case |
| [shard-memory](shard-memory.md) | the heap that reads may take |
| [labels](labels.md) | finding the ranges of a name or a window |
| [absent-names](absent-names.md) | a track that a sample lacks, and a chrom that none has |
| [analyst-features](analyst-features.md) | each feature timed and checked |

## Queries

| entry | about |
| --- | --- |
| [planner](planner.md) | what is pushed to the shards |
| [plan-reuse](plan-reuse.md) | plans by shape |
| [scatter](scatter.md) | asking the shards, and hedging |
| [peers-health](peers-health.md) | one table of peers, sooner hedges, and the simulation |
| [admission](admission.md) | which queries run, wait or are refused |
| [census-cpu](census-cpu.md) | what a census costs on a one-core machine, by cause |
| [overload](overload.md) | refusing by the shards' queues |
| [wide-steps](wide-steps.md) | censuses on 400 nodes: what sets the p99, and three ways to collapse |
| [reading-and-writing-files](reading-and-writing-files.md) | parsers and output formats |
| [ambiguous-files](ambiguous-files.md) | files that were misread in silence |

## The cluster

| entry | about |
| --- | --- |
| [catalog](catalog.md) | why Raft, and what it holds |
| [version-reads](version-reads.md) | how a query learns the version |
| [voter-readmission](voter-readmission.md) | voters whose disks forget |
| [load-protocol](load-protocol.md) | a batch as one version or none |
| [sending-genomes](sending-genomes.md) | genomes as deltas, second copies, and resuming |
| [kept-templates](kept-templates.md) | templates that outlive a load, and senders that never idle |
| [stalled-disks](stalled-disks.md) | loads that go round a node whose disk has stalled |
| [build-table](build-table.md) | builds that keep their work and use every core |
| [placement](placement.md) | where replicas go |
| [cells](cells.md) | groups as large as memory allows |
| [merges-and-clean-up](merges-and-clean-up.md) | merges, splits and deletion |
| [upkeep-at-full-size](upkeep-at-full-size.md) | builds, merges and placement on 400 machines |
| [purge](purge.md) | taking a sample off every disk |
| [migration](migration.md) | from the files of 0.1.0 to those of today |
| [silent-nodes](silent-nodes.md) | paused nodes and hung disks |
| [trust-and-clocks](trust-and-clocks.md) | listeners on a stopped port, certificates and slewed clocks |
| [start-up](start-up.md) | nodes, commands and the launcher |

## Measuring and checking

| entry | about |
| --- | --- |
| [baseline](baseline.md) | commits compared, from the first census on, and what small cohorts lost |
| [scale](scale.md) | the bottlenecks on the way to 9,000 genomes |
| [human-size](human-size.md) | what broke at 3 Gb on 100 machines and more |
| [full-size](full-size.md) | 9,000 genomes on 400 machines: the load, a collapse, and a heap that hid the cache |
| [synthetic-cohort](synthetic-cohort.md) | the stand-in genomes |
| [load-generator](load-generator.md) | how traffic is sent and timed |
| [fault-findings](fault-findings.md) | what the fault harness found |
| [separate-machines](separate-machines.md) | faults on separate machines |
| [second-reading](second-reading.md) | what readers of the code found |
