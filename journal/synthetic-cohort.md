# The synthetic cohort

All figures are from a shared 32-core machine, in CPU time of one thread.

## Problem

Every size and speed figure rests on `synth`. It must stream 450 Gb from one-core machines, make a
contig over 2^31 bases in a small heap, and make any one sample again so that answers can be checked.
It must not make text easier to share than real genomes do.

## Choice

The ancestor is never held. Each 64 kb block of text, its variant sites, and each sample's draws at
those sites have their own random stream, seeded by a hash of (purpose, seed, sample, block). Variants
are stored without their letters ("the second of the three other bases"), so a sample's coordinates,
and with them its tracks, follow without making any text. Rearrangements and fragmentation only
reorder stretches of that coordinate system.

Two other ways were not built, since each fails a requirement outright. An ancestor in memory is 3 GB
at human size. Deriving samples from one another along a tree makes sample 8,999 need its forebears.

| Made, with three tracks | Mb a CPU second |
| --- | --- |
| 50 Mb, related, ancestor's blocks cached | 730 to 860 |
| fragmented | 480 to 570 |
| unrelated, so nothing cached | 350 |
| one contig of 2,993,583,295 bases, made and parsed in a 256 MB heap | 270 |

## Does it flatter?

"1.1 shared variants per kb" leaves the frequency spectrum open, and the spectrum decides how a
dictionary grows. A population of constant size has a density of 1/f, which works out at 10 sites per
kb above 0.01%. We use f^-1.25, or 32 sites per kb, since human variation leans to the rare. Sites are
drawn independently, because linkage would make fewer distinct windows.

Distinct canonical 32-mers of a 500 kb cohort, as a multiple of one sample's:

| Samples | 64 | 200 | 1,000 |
| --- | --- | --- | --- |
| distinct 32-mers | 1.36 | 1.64 | 2.73 |
| dictionary, if 32 new windows cost 63 bases (computed) | 1.7 | 2.3 | 4.4 |
| dictionary of the one-process sketch that the targets came from | 2.3 | 3.1 | 6.6 |

The skew was expected to make this cohort as heavy as the sketch's. By this estimate it is lighter,
though both have the same stated rates. The estimate is a floor and the sketch's spectrum is not known,
so the cause is open. Bytes a base measured here should not be set against the sketch's without this
in mind. Real sets are heavier than either: the sketch measured 8.7 genomes for 90 C4 haplotypes.

Not modelled: segmental duplications, repeat subfamilies, copy-number changes of tandem arrays, and
sequencing errors. Each would cost the index more.

## At 3 Gb

The cache held 800 blocks, so each 3 Gb sample made the ancestor and its 96 million sites anew: 12 CPU seconds. The blocks are now kept in two bits a base with their runs of case, 1.6 GB with the sites, in up to 70% of the heap. The first sample makes them on all cores. Text goes through two reused arrays straight into the reader's buffer. A sample takes 1.2 to 3.0 s on a crowded machine, and its checksum is unchanged. Unrelated samples, which cache nothing, now pack and unpack each block for no gain.
