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

## After a census

`experiments/regions/after_census.py` ran once at each size on three fresh local nodes, with a load average of 40 to 110 on 32 cores. The small figures are mostly compiling.

| | small: rows | wait, ms | large: rows | wait, ms | nodes' CPU, ms |
| --- | --- | --- | --- | --- | --- |
| genomes | 4 of 2 Mb | | 64 of 50 Mb | | |
| a listing of hits | 123 | 31 | 47,939 | 27 | 78 |
| with `sequence_at(locus, 20, 20)` | 123 | 52 | 47,939 | 1,017 | 1,970 |
| and `revcomp` of that | 123 | 83 | 47,939 | 875 | 1,597 |
| the first ten with flanks | 10 | 27 | 10 | 26 | 53 |
| one gene of 15 kb in all samples | 4 | 23 | 64 | 59 | 67 |
| all promoters, 1 kb each | 160 | 22 | 63,963 | 2,987 | 4,017 |
| `max` of the regions' lengths, to compare | 866 | 11 | 351,555 | 52 | 164 |
| `median` | 866 | 9 | 351,555 | 67 | 182 |
| `percentile_cont` | 866 | 7 | 351,555 | 50 | 135 |
| `corr` | 866 | 6 | 351,555 | 165 | 302 |
| `CAST` to text and back | 866 | 6 | 351,555 | 45 | 116 |
| `try_cast` | 866 | 6 | 351,555 | 46 | 119 |

`export` of 1 kb or of a whole contig (0.5 and 12.5 Mb) took 1.0 to 1.2 s at both sizes, which is about a JVM's start.

| feature | agrees with | where |
| --- | --- | --- |
| `sequence_at`, `revcomp`, `export` of a part | `bedtools slop` and `getfasta`, on yeast's genes | `RealGenomesTest` |
| `sequence_at` | the column `sequence` of 356,094 hits, also when a node was killed a second into the query | run once |
| `median`, `percentile_cont`, `corr`, `CAST` | PostgreSQL 15 | `PostgresAgreesTest` |
| `try_cast`, which PostgreSQL lacks | literal rows | `KnownAnswersTest` |

The timing script itself found a fault: a client that sends `Connection: close` never got the last chunk of a streamed answer.

### `sequence_at`

Three designs were weighed, and only the last was built.

| design | against it |
| --- | --- |
| a column of the scan | A bin holds only 1,024 bases beyond its own, so genes and wide flanks need another way too, as do loci from `nearest` and joins. |
| whole bins pulled to the gateway, as for an export | 8 kB on the wire for 48 letters |
| a step that reads rows ahead, asks the directories for the bins, and asks those bins for the letters | two more round trips for each batch |

The step only fills a table that the function looks in. So a `CASE` around the call still guards its errors, and a use that has no such step, as in a join's condition, is slow but right.

A row costs about 40 µs. That was not profiled; each row's whole bin is decoded, some 30 kb for 48 letters. Each batch also walks the directory of each of its samples up to the contig, which is 60 times as long for a human genome as here, and was not measured at that size. A decoder for part of a bin and an index into the directory would remove both.

Any letter but a base comes back as N, since the text keeps only where the gaps are. `export` gives the letters as loaded.

### Statistics

The memory guard charged every aggregate of ours as if it kept whole rows, so a median would have stopped at about a million values, as `stddev` did. It now charges 20 bytes a value for a percentile and nothing for exact sums: both ran over 6.3 million hits in 1.7 s. `corr` uses exact sums at twice the CPU of a median, so that the order in which shards answer changes no digit.

### Retention

Thirty days of hourly loads are 721 versions and under 12 kB of catalog. The danger is elsewhere: retagging 9,000 samples ends 9,000 records, and doing so hourly would keep 6.5 million in every node's heap. So the days keep at most 30,000 ended records.

A version's age counts from when the next replaced it; by its own time, a version that had been the newest for five weeks would end at once. An upgraded cluster gets the days from its migration's catalog entry. Taking a missing field for 30 would have made a replay of the old log bring back versions whose data merges had dropped.

### A late error in the console

A streamed answer that fails can only break its transfer. Ending it with a marked error instead was rejected, since it would look whole to anything that missed the mark. The node keeps the error under a label that the client chose, and the console asks for it.
