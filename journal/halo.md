# The halo, and what lies beyond it

## The problem

A bin holds copies of the regions within a halo of it. That decides `near(locus, 'peak', d)` only if the row's length plus `d` fits in the halo. Genes often do not fit, and they are the common left side. `NOT` makes it worse: no bin alone can say that no region fits.

## Options

1. **OR over a region's bins**, as first designed. Each long region sends a row for each bin to the gateway, which ORs them before any `NOT`. It was not built: the rows grow with the cohort and all pass through one node.
2. **Bring the track to the gateway** and test row by row. It exists, for conditions that SQL cannot push down.
3. **Sum up the rest of the contig in each list.** A row that touches the halo already reaches towards every region beyond it, so only its far end matters. For each strand, the highest end and start before the halo and the lowest start and end after it settle every relation exactly.

The third was chosen. It needs no extra sort, only a running maximum over the bins. Every track test is now decided in one bin, at any distance and length, under any `NOT`, and the halo matters only to joins.

Peaks more than 100 kb from any gene, on three nodes with 100 genomes of 20 Mb (`experiments/regions/against_bedtools.py`, shared machine; all three answers agree):

| | wait, ms | CPU, ms |
| --- | --- | --- |
| summaries, on the shards | 28 | 35 |
| row by row, on the gateway | 250 | 306 |
| `bedtools window -v` | | 562 |

The cost was twelve packed numbers a list, and a list for every bin of an annotated contig, even an empty one. That share of the bytes was not measured apart. Covered bases need no exchange either: bins tile a contig, so their clipped unions add up.

## The nearest region

`nearest` first ran on the gateway, which fetched the track of every sample that came up. That lost to bedtools (331 ms against 256, on 100 genomes of 20 Mb). It was worse for a motif's few hits: 64 rows fetched 64,000 genes.

The summaries already gave the distance, but not the region. A bin could have answered where the nearest lies in its halo and left the rest to the gateway, but one such row fetches its sample's whole track. So a list now also keeps, for each strand and side, the other end and the name of the nearest region past its halo. The end is stored as its excess over a number that was there, which is nearly always zero, and the name is shared through the block's pool. A comparison such as `distance(…) > 100000` needs none of this: it becomes track tests.

Three nodes, 64 genomes of 50 Mb, shared machine. Each figure is the nodes' CPU in the last three of four rounds of 2.5 s, and both builds gave the same rows.

| ms | on the gateway (2ddbe88) | on the shards (459452f) |
| --- | --- | --- |
| a motif's 64 hits, with gene and distance | 132 to 153 | 1.9 to 4.6 |
| sum of 223,274 peaks' distances, by sample | 376 to 431 | 94 to 107 |
| their distances to two tracks, listed | 652 to 854 | 154 to 169 |
| peaks over 100 kb from a gene | 343 to 384 | 32 to 36 |

The first version (a0b24c0) made the nearest region the right side of the scan's one join. A second track then went to the gateway again, and was the worst gap among [the features' timings](analyst-features.md). A scan now takes any number.

A sum of distances still sends a row for each region. Pairs of a join still use the gateway: a pair is reported in the bin of its later start, where the summaries cannot break ties among the regions that overlap a long row.

## How wide

200 related genomes of 50 Mb with 5,501 regions each (`experiments/regions/RegionRates.java`):

| halo | bytes a sample | gene-peak join, CPU ms |
| --- | --- | --- |
| 0 | 123,275 | 47 |
| 2,048 | 129,036 | 47 |
| 8,192 | 145,822 | 37 and 48 |
| 32,768 | 209,000 | 47 |

A wider halo was expected to slow the join, but any effect is below this machine's noise. It does cost bytes. The default of 8,192 costs 18% more than none, and keeps the usual "within 5 kb" join on the shards, also for the longest motif. A join past the halo is still right: 313 ms of CPU for 626,124 pairs on the gateway, against 40 ms for 98,637 on the shards.

## How it is checked

`LociTest` compares 4,000 random scans with nested loops, on bins of 1 to 40 bases and halos of 0 to 70. Each of four planted bugs failed it: an off-by-one in the summaries, a halo trusted two bases too far, no owner for an empty region at a contig's end, and a contig's hash taken for its name.
