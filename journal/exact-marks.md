# Exact marks: one look-up for all samples

This replaces [the two bits a cell](marks.md). Figures are CPU time of one thread from `experiments/regions/TrackCosts.java`, on a machine that others kept at a load of 40 to 90. The same code varied by 2x, so only runs made side by side are compared.

## The problem

The bits said "some sample has a region here" and "all have". Peaks differ in every sample, so nearly every hit was tested by position in every sample: 79 million tests for a repeat on the stand-in, 16 to 26 CPU seconds. Genes had the same cost in small at every edge, where one undecided cell meant 9,000 tests.

## The roofline

A repeat has some 8,800 hits in the dictionaries. About 375 samples have a peak over each: 100 private ones everywhere, and 3,600 at a tenth of them. Setting those 3.3 million bits at 2 ns is 7 ms. A list sorted by start reads two or three times as many, so 20 ms is the floor of a plain list, against a target of 100 for the whole census.

## Options

Only the last was built; the others fell on paper.

| option | why not |
| --- | --- |
| Keep regions in bin coordinates, and work out every lane's position | 30 ns or more for each of 79 million carriers |
| A bitmap of samples for each cell of 32 | A tenth of the kept hits lie in an edge cell: 330,000 tests, 60 ms |
| Intervals in classes of length, with no tiles | A third smaller, but a binary search for each class, file and hit |
| Bitmaps of lanes | Lanes change at every merge of TEXT |
| **Tiles of 2,048 offsets, with usual marks and exceptions by sample id** | |

Three details took the most thought.

- **A mark is about starts, not bases.** Intervals of bases need no extra bits, but give false answers where two spans' windows cover the same bases, and where one piece's region borders on the next piece. A mark says for which starts it holds, and how far the region reaches past the first and the last. That is exact for any start, also in a window that has an indel. The 12 extra bits are nearly always one of four forms, so marks are stored in runs of one form.
- **Usual marks never change.** The first samples to use some offsets fix them, by a vote among three tries: the first sample's, a dissenter's, and none. So a build reads only its own samples and the usual marks, and its cost does not grow with the cohort. Editions, which rewrote every family's marks in every build, are gone. If a later annotation differs for everybody, its exceptions become bitmaps.
- **Generations.** Each build has a generation of its own, so parts by generation would never have merged. A section instead has one generation for each sample, and lists them.

A sample is *unsure* where two of its bins use the same offsets with different regions, and is then tested by position as before.

## What each step gained

9,000 genomes of 3.2 Mb in six files, scaled to 50 Mb; the mean of 40 Alu-like and L1-like motifs, with 35 million hits before the filter. The times are of the whole bin step, of which marks were about a third in each case.

| ms | no filter | promoter | gene | peak |
| --- | --- | --- | --- | --- |
| the first version (7cf7c0c) | 81 | 15.9 | 67 | 156 |
| a family's cells merged once over all files, and a stab without a branch (b513235) | 82 | 6.7 | 51 | 148 |

The guess was that the missed branch dominated the stab. It gained little: a third of the marks' time inside peaks is checksums, and turning samples into lanes cost half as much as finding them. The first version's real waste was a binary search of every file's tiles for every candidate.

A third word of cells, "inside a usual mark", then spared most hits in genes the read of any mark (7bff25b). It was not timed alone. It adds a quarter to the marks of a single genome.

With 1,000 genomes of 50 Mb, at that commit: 12.8 ms with no filter, 1.2 in promoters, 5.6 in genes and 15.8 in peaks. Marks took 24 kB a sample, 16 to 19 ms to build and 0.5 to merge, so about a second for a genome of 3 Gb.

On the whole stand-in, on four nodes of a quiet machine at 17bd39a, an Alu-like repeat inside peaks cost 293 ms of all nodes' CPU, and 131 with no filter. That is some 60 times less than the release, and misses the target of 100.

## Satellites

At 3 Gb, three of 200 tasks of an 800-sample build ran over four times as long as the median, with the heap full. A 50 Mb genome did not show it. In one of 300 Mb, a sample has up to 7,800 spans in one satellite family, against some 6 a bin elsewhere, and the builder held those of 1,024 samples at once.

| 60 genomes of 300 Mb, first build | CPU s | MB |
| --- | --- | --- |
| before | 15.0 | 23.8 |
| runs of 32 Mb of bins; one unsure mark for an exception that visits a tile over 24 times (1d51086) | 16.3 | 18.0 |
| 64 voters for the usual marks (af60eb2) | 9.9 | 18.1 |

The first step is for the heap, which 60 samples do not fill; the 800-sample case was not run again here. A motif of the satellite itself, inside a track, is still tested sample by sample.

## What it costs

`experiments/regions/two_builds.py`, against the release:

| marks, kB | release | now |
| --- | --- | --- |
| yeast, with its genes and all its GFF rows | 193 | 537 |
| three *Chlamydia* | 27 | 86 |
| 32 fragmented of 10 Mb | 396 | 404 |
| 16 unrelated of 10 Mb | 3,646 | 2,454 |

Dense real annotation triples its marks, but they are 3% of those sets' bin ranges, which shrank as a whole. A six-letter motif inside a track cost about the same as before on these sets, and 10 against 28 ms in the fragmented cohort's peaks.

## Not built

A copy of each track's cells on the heap came later, with [excerpts](excerpts.md#what-it-gained). `near` at a distance is still tested by position unless the hit touches a region.
