# Timing and checking an analyst's features

`experiments/regions/features.py` times each feature on a loaded cluster, to find the one that lags. It ran once at each size, on three nodes that shared three cores of a busy machine with the client. The nodes were fresh, so small figures are mostly compiling, and a command includes a JVM's start.

| | small | large |
| --- | --- | --- |
| genomes | 4 of 2 Mb | 64 of 50 Mb |
| rows of an added track | 1,000 | 1,000,000 |
| motifs in the list; guides | 100; 1 | 100,000; 100 |
| commit | e948f0c | 1816b0b |

| query | small: wait, ms | large: wait, ms | large: nodes' CPU, ms |
| --- | --- | --- | --- |
| one guide with a PAM | 11 | 4 | 6 |
| a motif's hits with the nearest gene | 9 | 4 | 9 |
| every peak with its nearest gene | 14 | 50 | 120 |
| every peak's distance to two tracks | 8 | **264** | **553** |
| mean distance by sample | 7 | 34 | 76 |
| a stranded track test | 5 | 9 | 17 |
| overlap length | 4 | 11 | 24 |
| coverage of three tracks | 4 | 24 | 54 |
| peaks within 5 kb of one gene | 2 | 6 | 12 |
| the same within 100 kb | 10 | 12 | 24 |
| a window in all samples | 6 | 5 | 8 |
| a count at an earlier version | 4 | 16 | 51 |
| all regions, in each of five formats | 4 to 6 | 186 to 412 | 468 to 795 |

| command | small: wait, s | large: wait, s | large: CPU with the client, s |
| --- | --- | --- | --- |
| motif list, two mismatches | 1.1 | 24 | 64 |
| guides with a PAM | 0.9 | 1.1 | 2.0 |
| dry run of the cohort | 0.9 | 2.8 | 7.8 |
| add a track, in each of six formats, with an alias and skipping | 2.0 to 2.3 | 7.5 to 9.7 | 14 to 22 |
| replace a track by promoters from a GFF3 | 2.0 | 9.2 | 20 |
| add a peak track to every sample | 2.2 | 5.7 | 17 |
| load four haplotypes from one FASTA | 2.7 | 4.3 | 10 |
| retag | 1.6 | 2.1 | 5.6 |
| replace a sample | 2.1 | 2.3 | 4.4 |
| remove a sample | 1.5 | 1.4 | 1.4 |
| [purge](purge.md) | 32 | 46 | 44 |
| verify a purge | 0.8 | 0.9 | 1.4 |

A command's CPU also holds the merges that earlier commands set off, which probably explains the large retag's.

## The gaps

The worst was the second track of `distance`, which cost seven times the first, and would grow with the track and not with the rows asked about. [It now runs on the shards](halo.md), at 154 to 169 ms.

Adding a track takes 14 to 22 µs a row, with its second copy and merges. A profile of the merges and builds that followed put a sixth of the nodes' time in the hash table of a block's pool, which now hashes byte arrays directly. That gain was not measured apart.

The large motif list was not profiled. It is drawn from the genome, repeats included, and has 2.5 million exact hits in one sample.

## Other tools

| feature | agrees with | where |
| --- | --- | --- |
| motif lists, PAMs | `seqkit locate`, row for row in one sample: 2,504,262 and 26,174 exact hits | the script above |
| track tests, joins, promoters, `nearest` and `distance` on any, the same and the opposite strand, overlap length, coverage | bedtools, on yeast | `RealGenomesTest` |
| stranded tests and joins, windows, far joins | bedtools, on synthetic genomes | `experiments/regions/against_bedtools.py` |
| BED output | the BED codec of IGV 2.16.0, run once without its window | not kept |

IGV read 4,565 regions and 8,225 hits with the same place, name, score and strand. It also took an empty region, a name with a space, and the scores -3 and 1.0E-30. It skips the rows of a contig named `track`, which BED has no way to write.

`SqlFuzzTest` with 1,500 mistyped queries, and `ReaderFuzzTest` with 15,000 rounds, found nothing.
