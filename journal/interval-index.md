# The interval index and its joins

The target is 35 million intervals a CPU second over all nodes and the client, 6.9 times `bedtools intersect -sorted`. The index alone reaches 62 million on 200 related genomes. The benchmark, on 64 genomes, **misses** the target: 12 to 14 million on a busy machine, 6 to 8 times bedtools. Its query is so short that the index is only 40% of the cost.

All figures are CPU time on a 32-core machine that others kept at a load of 13 to 150. The same code varied by 1.5x between runs, so only runs made side by side are compared. `experiments/regions/RegionRates.java` makes the one-thread figures. The join is gene against peak in synthetic genomes of 50 Mb. 200 of them have 900,000 intervals and 379,709 pairs, and 64 have 287,592 and 120,852.

## Why there is no tree

[cgranges](https://github.com/lh3/cgranges) is an implicit interval tree, and [COITrees](https://github.com/dcjones/coitrees) stores one in van Emde Boas order for locality. Both search one large set. Here the bins have already done that search: a sample has 1,523 bins and 5,501 regions in three tracks, so a list holds one to four regions. The work is in getting to the list.

So a block holds one family and track for all samples, column by column, each column packed in the bits that its spread needs. Related samples have nearly the same numbers and the same names, which are stored once a block. A long list gets a binary search bounded by the block's longest region. Neither tree was built here.

These figures are of the first layout:

| cohort, halo 8,192 | bytes a sample | join, million intervals a CPU second |
| --- | --- | --- |
| 200 related | 145,822 (0.003 a base) | 19 to 25 |
| 16 fragmented | 271,096 | 6 |
| 16 unrelated | 642,216 | 2 |

The price is about a microsecond to open a block. Unrelated genomes pay it for every bin, and there the join is no faster than bedtools. Blocks that span families would be the next thing to try.

## Reporting a pair once

Copies make several bins see a pair. Dittrich and Seeger (*Data redundancy and duplicate detection in spatial join processing*, 2000; only the abstract was read) remove such duplicates online, with no final sort. The reference point here is the later start: its bin always holds both regions if the distance fits in the halo, however long they are.

## The first kernel

The first version took 71 ms and the second 46 ms, in separate runs. The rest ran side by side; the table gives the median of 60 runs, in two processes each.

| version | ms | kept |
| --- | --- | --- |
| Look each left region up, group each pair (0e43214) | see above | no |
| Forward scan of two lists, sums made once a list (dc6ac9e) | 62, 63 | no |
| The same, each column unpacking itself once it is read often | 57, 60 | no |
| Unpack 256 samples' lists at once into reused arrays | 44, 47 | **yes** |
| The same, two or four values for each read of the file | 43 to 44 | no |
| The same, counting all pairs of short lists with no branch | 44, 46 | no |

Three guesses were wrong. Branch misses were not the cost, since the branch-free kernel gained nothing. JFR blamed allocation, but touching the heap beforehand changed nothing. Wider reads did not pay for their code. `perf` shows a flat profile: the sweep 15%, unpacking 17%, the group look-up 8%, opening blocks about 8%.

## Three times faster, with checks

With every byte checked on read, 64 genomes took 19 ms against 20.5 before. A profile with async-profiler, which unlike JFR sees inlined frames, then showed that the flat profile had three owners:

1. **A group was looked up for every list**, of one to four regions. Counts by sample now go to an array, and reach the groups once a scan.
2. **Opening a block took 1.7 µs**, a third of what was left, mostly in cache misses: a track's numbers lay scattered between pools and the other tracks. Finding it took another 15%. Now each block's *head*, all that a join or a track test reads, is written aside and appended section by section. A scan reads one stretch from front to back, and one check covers a head. Headers have a fixed width.
3. **Each list paid for generality**: whether it is read, which list is its partner, which measure to sum. These are now separate passes over a run of lists, and the first two are skipped when both tracks have the same bins.

| step, 64 genomes | ms | kept |
| --- | --- | --- |
| Sums by sample, and all pairs of short lists tried with no branch | 16.3, alone | yes |
| Heads side by side (2c0d11d) | 11.7 | yes |
| Aim the window from the sparser track | 11.3 | yes |
| Two or four values for each read of the file (80f9afc) | 9.9 | yes |
| The same, four pairs at a time with masks | 9.3 | no |
| The same, with loops that the compiler cannot unroll | 9.5 | no |
| Separate passes (1816b0b) | 7.8, beside 9.9 | yes |

From the second row on, variants ran in turn in one process, each under its own class loader; the table has the median of 250 runs. Separate processes had given 9.4 to 12.8 ms for nearly the same code, which hid every small step. Two ideas that failed in the first kernel, wider reads and branch-free counting, are in this one: they had been lost among larger costs. The two that were dropped gain 5% and need padding or a trick.

| 200 genomes, one run each | before (2ddbe88), ms | after, ms |
| --- | --- | --- |
| gene-peak join, counted | 43.9 | 14.5 |
| count peaks | 31.0 | 13.0 |
| gene-peak join, listed | 48.9 | 56.9; the best runs 47.5 and 44.6 |
| gene coverage | 18.1 | 21.8 |
| one gene by name, reading every block | 3.4 | 4.6 |

Listing and coverage gained nothing, and now pay for checks. Checks are a sixth of the counted join.

The branch-free count read only a window's bounds, so it took `near(a, b, -1)`, which no pair meets, for `near(a, b, 0)`. The random tests had drawn no negative distance, and seldom a join that is only counted. They now do both.

A track test on a dense track remembers the clear stretch around the last row that failed. That took 1.6 million variants against peaks from 86 to 60 ms.

### What is left, end to end

`bench peers --only join`, with three nodes and the client on three cores, gave 13.6, 12.9 and 12.4 million. The threads of all processes shared a query's 23 ms like this:

| threads | share |
| --- | --- |
| the index, on the shards | 40% |
| JIT compilers, still at work after 30 s | 19% |
| the gateway | 16% |
| network | 11% |
| the client's HTTP | 9% |

At under 100 queries a second, the code around the index takes minutes to be compiled, and meets cold caches each time. Nodes that had answered other queries for some minutes took 12 to 13 ms without the client (23 million), where the old code took 28 to 34. On 399 genomes, with 1,795,914 intervals, they took 53 to 61 ms (29 to 34 million).

35 million leaves 8.2 ms for everything, so both halves must shrink. For the index, the next design is to store the k-th region of every list as one column, so that a pair of columns is compared for all samples in vector registers. Trying pairs is now 37% of it, and unpacking 19%.

### With shared bins

[The present layout](region-bytes.md) lets two tracks share their table of bins, so a join unpacks it once and pairs lists by number. Its paged columns give that gain back: the index alone took 5.7 ms against the release's 6.5, the best of 100 runs on a crowded machine.

Taking the k-th region of every short list in one pass, and trying it with all the other side's regions in one flat loop (aabd74c), has no branch to miss. It gained 7% on genes with peaks and lost 40% on peaks with peaks, and was taken out. Three kernels now lie within a tenth of each other, so branches are not the cost.

End to end, at a load of 55 to 100, `bench peers --only join` gave 11.9 million intervals a CPU second, 8.4 times bedtools, beside 14.7 and 9.3 for the release. The target of 35 is **missed**. Of the nodes' time the index was 53%, the compilers 16%, and the rest mostly HTTP and the network. Within the index, trying pairs was 43%, unpacking 19% and opening blocks 19%. Even an index that cost nothing would not have reached the target on that machine.

## Joins that no bin can do

Far joins, hits with hits and `nearest` for the pairs of a join sort one side onto the gateway's disk. The index is that of [SuperIntervals](https://github.com/kcleal/superintervals): each entry links to an earlier one that ends later. It is written in one pass, which suits a file, where an augmented tree needs a second. The samples, chroms and span of the kept side then confine the scan of the other.

## On a cluster

`experiments/regions/against_bedtools.py`, three nodes, 64 genomes of 50 Mb with a variant a kilobase. All 17 cases agree with bedtools in every sample. CPU is that of all nodes in one run, some of it still the JIT's. On the yeast annotation, three joins agreed row for row (166,670, 112 and 26,928 pairs).

| query | wait, ms | CPU, ms | bedtools CPU, ms |
| --- | --- | --- | --- |
| variants inside peaks, as a join | 25 | 48 | 1,023 |
| gene-peak join within 5 kb, on the shards | 9 | 14 | 573 |
| the same within 100 kb, on the gateway | 248 | 347 | 782 |
| a 50 kb window in all samples | 5 | 7 | 695, with awk |
| covered bases | 9 | 14 | 42 |
| distance to the nearest gene | 47 | 86 | 413 |

[Labels](labels.md) keep the window to a few ranges, and [the halo's summaries](halo.md) give the distance. The far join is now the narrowest lead.

## Staging

Four million regions with 250 bytes of attributes each were staged in 20 CPU seconds and built in 8, in a 96 MB heap. A million annotated contigs at first overran 400 MB, because each had its own arrays; flat arrays brought that under 200 MB.
