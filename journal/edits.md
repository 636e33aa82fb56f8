# Variants as edits

Unless a section says otherwise, times are CPU time of one thread, without marks or the network, on a
machine with a load of 30 to 150. One build's time varied twofold from minute to minute there. So ratios
come from loading both builds into one JVM and running them in turn, a pass at a time, which repeats
within about 5%. Bytes and counts are exact, and every pair of builds gave the same counts and starts.

The *slice* is the first of 23 chromosomes of each of the stand-in's 9,000 genomes, a 17.5th of the
whole, loaded by 200. `experiments/span-layouts/TextBench.java slice 9000 50000000 200` builds and times
it. "0.1.0" is the [layout that this replaced](span-layout.md).

## Problem

Each new variant appended 63 bases to a dictionary. On the slice that made 21.7 genomes of text in 899,000
pieces, and all of it was indexed and scanned. An Alu-like 24-mer had 480 hits a sample and 6,400 candidates,
and each was looked up in nine blocks of 1,024 lanes. So a census cost pieces times blocks.

## Choice

An *edit* is up to 32 letters in place of up to 32 of the dictionary's. Differences fewer than 32 bases
apart make one edit, so no window has two. A block holds all of a family's bins in a file, and lists each
edit once with its carriers. A candidate is settled by judging the plain window for the lanes that follow
the dictionary there, and each edit under it for its carriers.

The plan was narrower: only substitutions would ride on spans, while indels and close pairs stayed pieces,
linked to the stretch that they replace. We gave every edit *the offsets of that stretch* instead, suffix
entries included. That was less code, and had four gains:

- There is one rule. A piece, its link and a second look-up are never needed.
- The entries of a repeat's variants give the same candidate as the plain text, and collapse when sorted.
- Marks and the suffixes of a track speak of one stretch of offsets, not of scattered pieces.
- Whether substitutions have suffix entries no longer concerns the bins, so both rival designs are one
  layout with a switch.

The price is that a bin can have an offset twice, in the letters of an insertion and after them. Those starts
are known to the covers by the offset before them, and are tested against regions by position. An edit may
grow the text by 31 bases at most, so its offsets stay inside its piece.

## What it gained

| Slice | 0.1.0 | Edits | Ratio |
| --- | --- | --- | --- |
| Dictionary, genomes | 21.7 | 2.2 | |
| TEXT, MB | 216 | 59 | 0.27 |
| Suffixes at stride 4, MB | 139 | 40 | 0.29 |
| Tiling and writing, ns a base | 1.65 | 0.68 to 0.88 | |
| Merging by four, ns a base | 1.3 | 0.21 to 0.28 | |
| Alu-like count, ms | 26.3 | 2.8 | 0.11 |
| Satellite, microsatellite, poly-A count | | | 0.18, 0.12, 0.20 |
| Count of 40 letters | | | 0.34 |
| One repeat listed | | | 1.00 |
| Scan: GATC, 8 letters with 1 mismatch, 24 with 2, 20 guides with 4 | | | 0.17, 0.46, 0.88, 0.34 |

Tiling and merging so cost about 3 CPU seconds for 3 Gb. Batches 5, 23 and 45 tiled at 1,360, 1,450 and
1,600 Mb a second.

With 64 genomes of 50 Mb, where substitutions keep their entries:

| Work | Ratio to 0.1.0 |
| --- | --- |
| Single-copy count or listing | 0.96 to 1.00 |
| 20 repeats counted; one listed | 0.78; 0.95 |
| Satellite, microsatellite, poly-A count | **1.11**, 0.79, 0.94 |
| Count of 40 letters | 0.24 |
| Scan: GATC, 8 letters, 24 letters, 20 guides | 0.81, **1.15**, 1.02, 0.73 |

The two losses are where 64 samples have too few variants to repay a look-up of edits, or a mismatch more. The
satellite was timed before the [change below](#satellites).

Bytes of TEXT and suffixes together, on sets that nothing was tuned to. Substitutions have entries, but for the
last row.

| Cohort | TEXT, 0.1.0 and now, kB | Together, now over 0.1.0 |
| --- | --- | --- |
| 6 *S. aureus* | 3,065 and 2,031 | 0.96 |
| 3 *Chlamydia* | 597 and 425 | 0.97 |
| 418 SARS-CoV-2 | 179 and 153 | 0.94 |
| 90 C4 haplotypes | 123 and 52 | 0.87 |
| 14 LPA | 245 and 148 | 0.97 |
| 12 HLA-DRB1 | 18 and 17 | 1.00 |
| 8 unrelated of 10 Mb | 23,074 and 22,667 | 1.00 |
| 200 fragmented of 10 Mb | 25,147 and 9,589 | 0.83 |
| 64 related of 50 Mb | 59,193 and 23,807 | 0.88 |
| 400 of 5 Mb with ten times the private variants, tandem duplications and a new mobile element | 72,228 and 13,523 | 0.71; without entries 0.31 |

The unrelated, the fragmented and the last row are from earlier builds of this layout. The small real sets take under a second to tile in either build, mostly while the JIT compiles. The unrelated
cohort took 9.4 ns a base against 9.1, the fragmented 1.4 against 2.0, and the last 1.6 against 3.8.

## With entries for substitutions, or with a mismatch more

One run of the slice, both at stride 4, in one suffix range.

| | Entries (slack 0) | A mismatch more (slack 1) |
| --- | --- | --- |
| Suffixes, MB | 137 | 39 |
| Seek of a single-copy motif, µs | 35 | 75 |
| Alu-like: entries found, and distinct candidates | 6,442 and 1,317 | 2,114 and 1,685 |
| Alu-like: seek, and settling, µs | 958 and 2,301 | 488 and 2,423 |
| Microsatellite: seek, µs | 449 | 177 |

Entries win for single-copy motifs, by half, and lose everywhere else. At full size they would be some 140 GB a
copy, and a track's share could not lie on every gateway. With 64 genomes they add only two thirds to the array,
and batches of motifs are the work that is measured. So a cohort starts with entries and drops them once it is deep.

## Each change by itself

| Change | Effect on the slice |
| --- | --- |
| Blocks of 16,384 lanes, not 1,024 | Alu-like count 3.9 times as fast; TEXT 59.4 MB, not 62.5; merges by four 5.4 s, not 3.9 |
| One file, not the six that merging by four leaves | count 3.2 times as fast |
| Founding from the consensus of 31 bins, not from the first | TEXT 59.4 MB, not 67.8; 9% fewer edits to index; count 12% faster |
| Smooth edges decided by bitmaps | testing lanes by position had been 17% of a count's profile, and left it |
| Vector loops for wide counts, and fetching only the sets that change a hit | count 8% faster; with 64 samples 2 to 6% slower |
| Long motifs read in place, not by decoding bins | from 1.4 to 1.9 times the cost of 0.1.0, in separate runs, to 0.24 to 0.34 |
| Failing near misses with no substitution under them in the sieve | with 64 samples, GATC from 1.25 of 0.1.0 to 0.81, and 8 letters from 1.31 to 1.15 |

A purge tiles the remaining bins against an empty dictionary, so the consensus is theirs alone. `MatchScanTest`
requires the same file, to the byte, whichever purged genome had founded the family.

## Satellites

A load of 3 Gb genomes had ranges that lagged, with half their time in the tiler's search. The slice had not shown it,
since its satellite is 57 kb. One of 2.6 Mb is cut into bins at other places in each sample, and every window of it
matches hundreds of copies. The tiler took any of them, and followed it with an edit every 50 bases. New copies were
therefore never appended, and no later sample found its own.

Now text with eight matches within 32 starts is taken only from a copy that leads on for 2,048 starts with at most one edit
in 256. That copy is looked for through the windows with at most four entries, which hold its own differences. If there is
none, the text is appended.

The bins around the satellite of 160 genomes of one 130 Mb chromosome, loaded by 32; the fifth batch:

| Tiler | ns a base | New pieces | TEXT, MB |
| --- | --- | --- | --- |
| 0.1.0 | 12.7 | | 18, as a mean |
| edits, any copy | 22.6 | 8,715 | 9.1 |
| only a copy that leads on, or any piece that is matched to its end | 6.4 | 2,589 | 1.6 |
| a short piece only if the right copy goes on after it | 3.3 to 3.9 | 616 | 0.75 |

A harder case puts a whole array into one family, and gives each sample a variant of its own every 900 bases. With 10 Mb the
first sample took 79 ns a base and the fifth 10, against 80 to 100 for every sample before. With 60 Mb they took 124 and 20.

Trying each candidate by following its edits was slower than the old way. Comparing whole words first rules most out.
The dictionary of these families was still 3.6 times the satellite and growing, since one place fell to different
families in different samples. That was for [the cutting](landmarks.md#satellites) to mend.

## Wrong guesses

**That counting had to be by differences.** A hit was to be one number for a block, with a correction for each
carrier. But 9,000 lanes are 141 words, and adding a whole bitmap in vector loops is 12% of a count. A
bitmap also takes a track's verdict, a strand or a selection with one AND, so there is one path for all
queries. What had to follow the variants was the *reading*: a candidate now touches 3.4 checked pages.

**That the dictionary would be one genome.** It is 2.2. Each sample of the stand-in has a rearrangement of
its own, and the bins at its breakpoints hold some 5 kb of another family's text, by estimate mostly in their flanks. That
is 0.9 genomes, and nearly doubles a repeat's candidates. A 3 Gb genome has one such event too, so at full size
it is a sixtieth of that. Clusters wider than 32 bases add 0.26.

**That few lanes lie at an edge.** Nearly all 9,000 are cut at the same offset, so one hit in 600 tested every lane by
position. A lane whose span runs straight through its cut is now decided from the covers at two other offsets.

**That short scans could take the extra mismatch.** GATC with one mismatch fits 13 times as many places. They are
now dropped in the sieve unless a substitution lies under them.

## What was missed

[Excerpts](excerpts.md) took up from here.

The whole stand-in, on four nodes of a quiet 32-core machine at 17bd39a, by `bench costs`, with the answers checked:

| | Target | Reached | 0.1.0 |
| --- | --- | --- | --- |
| TEXT, GB | 1.5 | 1.34 | 5.0 |
| Suffix ranges, GB, with denser plain text and the tracks' sections | 0.8 | 0.94 | 2.5 |
| Alu-like, no filter, CPU ms | 25 | 131 and 177 | 415 to 583 |
| in genes | 15 | 110 and 133 | 324 to 417 |
| in promoters | 5 | 26 and 28 | 114 to 183 |
| in peaks | 100 | 293 | 16,000 to 26,000 |

The figures of 0.1.0 are from another day. The compiler still took 8 to 35% of these runs, and the first pass
after the load cost three to four times as much. With no filter, settling was 47%, the seek and its sorting 28%,
and sums and output 8%. Two fifths of the settling is fetching and checking pages. By the slice's counts that is some
100,000 pages at 250 ns, so the checks of [256 bytes](checks-on-read.md) alone use up the target.

With 64 samples, on the crowded machine, three nodes took 21 ns for a counted hit and 221 for a listed one, against
targets of 5 and 100. Settling was a third of the first, and the seek a quarter. Of the second, making the rows
was 17%, the network 24% and the TSV with its socket 27%.

What would help most:

1. Keep text that only flanks use out of the suffixes for motifs of up to 32 letters. That is about a quarter of the
   stand-in's candidates, by estimate, though few at full size.
2. Let a seek hand over the window that it has read. The dictionary is 0.9 of a candidate's 3.4 pages.
3. Spans are 36% of TEXT, since every lane lists its own indels for its positions. They could be summed from
   the edits, at the cost of a sweep for each listing.
