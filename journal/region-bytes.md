# The bytes of regions, labels and lower case

On the stand-in, REGIONS files took 2.1 GB and directories 1.2, of an index that was to fit in 3.6. The aims were 0.9 GB for regions with [marks](exact-marks.md), and 0.3 for directories.

| MB, for 9,000 genomes of 50 Mb | release | now | how measured |
| --- | --- | --- | --- |
| REGIONS | 2,100 | 774 | nine times 1,000 genomes, in files of 800 and 200 |
| MARKS | not measured | 250 | the whole stand-in |
| directories and spellings | 1,200 | 164 | the whole stand-in |

So regions and marks miss their aim by a seventh, and the three together are 1.19 GB against 1.2. The figures come from `experiments/regions/TrackCosts.java`.

## Regions

The first idea was to store genes once by dictionary offset, as marks do, and derive the rows. It was dropped: a join would then need every bin's spans, and the nearest region past a halo lies in another range. Rows stay in their bins' coordinates, and only the coding changed.

- **Pages and exceptions.** One rearranged sample in a block widened every column, and the regions of a list made clusters far apart. A column may now have a few pages with low bits, and exceptions. With no low bits that is a dictionary, so one coder serves all columns, and any row can still be read alone.
- **Tracks share their bins.** The table of a block's bins is written once if the family's tracks have the same. A join then pairs lists by number.
- **Labels are stored once**, each with the samples that have it; see below.
- **A name's trailing number is a column.**

The first three were measured only together: 749 MB, scaled from 9,000 genomes of 3.2 Mb. That was a wrong guide. The whole stand-in took 1,546 MB, and 1,000 of its genomes 1,100 when scaled. A sample numbers its peaks anew, and in a longer genome the numbers drift further apart, so the pools of names were 295 MB and not 31. At 3 Gb no name would have repeated. Splitting the number off (4bc12af) took 1,100 to 774 by itself.

| where the rest is, MB | |
| --- | --- |
| the nearest regions past each halo | 277 |
| peaks: starts, lengths and numbers | 240 |
| labels | 129 |
| genes and promoters | 59 |
| bins | 54 |

Peaks are near their entropy. The far regions are the next thing to shrink: their gaps differ by a few indels in every sample. Leaving one out where the list has a nearer region fails for a long row that must contain a region.

A block of 512 lists or more is copied by later merges, not coded anew. That gave one wrong answer, which the property test found before any release: a copied block can overlap the next in samples, and a later merge wrote both into one block out of order.

A sample's three tracks take 21 ms to stage, 21 to build and 14 to merge for the first time, on a crowded machine. With marks that is about 4 CPU seconds for a genome of 3 Gb.

## Labels

[Labels](labels.md) were lists for each sample, so a track of over 131,072 regions had none, and at full size a search for a peak's name asked every range. Each entry is now stored once a file, with its owners as runs or a bitmap, and deflated. The limit is gone, a purge still knows whose names to drop, and a look-up gives only the families of the samples asked for. Large tracks of release 0.1.0 stay without, since a migration rebuilds one range at a time.

## Lower case

Nine tenths of a directory was the runs of lower case. Coding a directory against another in its file would have served the stand-in, but at full size a range gets one or two directories a build. So each bin has its own spelling, stored with its family as differences from the consensus. An indel changes one distance, and mostly one byte.

That took 160 MB, and deflating each block 82. Only `export` reads them. Samples of release 0.1.0 keep their spelling in the directory, for the same reason as their labels.

## Other cohorts

`experiments/regions/two_builds.py`, release against now:

| kB | regions | directories and spellings |
| --- | --- | --- |
| yeast | 12,342 to 11,834 | 173 to 176 |
| three *Chlamydia* | 2,976 to 2,830 | 1 to 1 |
| 32 fragmented of 10 Mb | 2,630 to 1,239 | 847 to 234 |
| 16 unrelated of 10 Mb | 4,941 to 2,048 | 414 to 606 |

Unrelated genomes pay a block for each bin's spelling, which is 0.4% of their bin ranges.

## What it costs in time

A paged column takes longer to open and to read by single rows, even though it is unpacked once it is read often. `experiments/regions/RegionRates.java`, the release beside this, at a load of over 100; the best of 100 runs in ms:

| | 64 related | 16 fragmented |
| --- | --- | --- |
| gene-peak join, counted | 6.5 to 5.7 | 2.2 to 4.7 |
| the same, listed | 15.7 to 18.8 | 6.5 to 7.9 |
| genes overlapping a peak | 8.1 to 12.6 | 3.7 to 4.7 |
| peaks within 100 kb of a gene | 17.1 to 23.2 | 5.6 to 9.9 |
| gene coverage | 10.2 to 6.0 | 2.7 to 2.5 |

Through a node, on yeast and on the fragmented and unrelated cohorts, counted joins and `nearest` took 7 to 25% longer, and listed joins 24 to 43%; an earlier run had the listings between 12% faster and 14% slower. The machine was too crowded to say more. We accept that for 2.7 times fewer bytes: censuses no longer read REGIONS at all in the usual case, and at full size every byte competes with them for memory.
