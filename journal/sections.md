# Sections of the suffix array, and repeats found in their bins

Unless a table says otherwise, figures are from a shared machine with two to three times more work than cores. The same run varied up to twofold, so counts and bytes are firm and times are not. "Full size" is 9,000 genomes of 3 Gb, and its figures are computed from smaller cohorts.

## The problem

On 32 machines with 288 genomes of 3 Gb, a seek asked 22 ranges, though four censuses in five want only promoters, which are 2% of the text. A repeat's candidates all went from the suffix ranges through one gateway to the bins, and were filtered only there. At full size there were too many to send, and the query scanned 30 genomes' worth of dictionary.

Edits changed the question. Substitutions need no entries if the dictionary is sought with one mismatch more. But that seek took 524 µs, and at stride 4 a guide with four mismatches could not be sought at all.

## The extra mismatch

`experiments/suffix-strides/SeekBench.java`, one thread, a single-copy 24-mer, µs:

| text | stride | mismatches | entries | alone | in a batch |
| --- | --- | --- | --- | --- | --- |
| 115 Mb, every variant included | 4 | 2 | 26 million | 50 | 23 |
| 50 Mb, the dictionary alone | 4 | 3 | 12 million | 150 | 83 |
| **the same** | **2** | 3 | 25 million | 71 | 37 |

So the dictionary gets a section of its own, `plain`, at stride 2. That also leaves room for the six seeds of a guide. Other edits need no extra mismatch, and stay at stride 4 in `variant`. One mixed array would have spent the wide seek on both.

A small cohort would pay for two seeks and twice the entries, and save few. So it keeps one section, `all`, until its samples have 100 times the dictionary's bases. The load that passes that mark makes the new sections from all the text, and drops the old one.

## Sections for tracks

A track's section has the entries of the cells that its marks call touched. 1,000 genomes of 50 Mb:

| MB | `plain` | `variant` | at full size, both, GB |
| --- | --- | --- | --- |
| whole text | 377 | 76 | 41 to 47 |
| genes | 156 | 32 | 17 to 20 |
| promoters | 9.7 | 3.4 | 1.0 to 1.3 |
| the release's one array | 565 | | |

The promoters fit on every gateway, so their censuses seek with no call. Peaks differ in each sample and together touch nearly everything, so they get no section. That cannot be told from any one sample's regions. The bin ranges report what is touched after they have built, and new sections are made in a stage of their own.

**Versions.** We looked for a rule that removes entries when a track is replaced, and needed none. An entry too many is only a candidate that its bin rejects. So sections only grow, and two steps keep them whole: a build adds its new windows in cells that were touched before, and then all windows of the cells that it touched first. A merge of marks may clear a cell; touching it again repeats some entries. Planting a fault in either step fails `SectionsTest`.

**Satellites nearly undid it.** With 200 genomes of 3 Gb the promoters' `variant` section was 527 MB, a quarter of all variant entries, and grew by 1.2 MB a sample. The tiler followed wrong copies of an array, so each sample made new edits there, and a promoter in one copy touched the others. We weighed leaving such families out of track sections, but no small table at the gateway could then prove that a motif is absent from them. The tiler was fixed instead. On one chromosome of 130 Mb, whose satellite is as long as at full size:

| samples | promoters' `plain`, MB | their `variant` | its share of all variant entries |
| --- | --- | --- | --- |
| 200 | 21.0 | 1.7 | 2.3% |
| 400 | 22.0 | 2.6 | 2.3% |
| 800 | 23.4 | 3.9 | 2.3% |

Carried on by doublings, that is 1.1 GB at full size. It was not measured again at 3 Gb.

The first plan put a section's number in the top bits of the keys, so that the catalog would not change. Ranges could then straddle sections, and placement could not have told them apart.

## Repeats

An Alu-like 24-mer has some 700,000 candidates at full size, 280,000 in genes and 14,000 in promoters. These costs are computed, for the one in genes, with 850 bin ranges on 130 machines:

| way | CPU to find them | what travels | verdict |
| --- | --- | --- | --- |
| through the gateway | 100 ms | 1 MB in and out of one node, 40 ms of its link | kept for up to 33,000 |
| shard to shard | 60 ms, and 20 × 130 calls: over 1 s | 1 MB in all | not built |
| a scan of the genes | 2 s | sums | kept for short motifs |
| heavy keys with their bins | under 200 ms | sums, and the light keys' candidates | not built |
| **all keys with their bins too** | 230 ms | sums | chosen |

Heavy keys looked best until we wrote out the seeds. A seed starts with as few as two exact bases and tries every change of the next ten, so every motif reads hundreds of buckets, and one heavy bucket sends it to all bin ranges. Keys long enough to be rarely heavy would miss the diverged copies, which are most of the hits. They also need a table that every gateway and builder agree on, and a rule for keys that turn heavy.

Keeping all keys needs no rule. A bin range already sorts its new entries for the shuffle, and now keeps that same file. It costs bytes: 453 of 1,371 MB in that cohort. A gateway learns that a motif is a repeat by seeking until it has too many.

`experiments/sections/searches.py`, the same cohort on four nodes, CPU ms of all nodes for a whole census. Every way gave the same answers.

| Alu-like | release | through the gateway | local seek | scan | the planner's choice |
| --- | --- | --- | --- | --- | --- |
| anywhere | 86 | 43 | 44 | 611 | 48 |
| in genes | 61 | 29 | 24 | 127 | 39 |
| in promoters | 43 | 5.8 | 24 | 29 | 5.4 |

The release's column is from a run two minutes earlier, in which the planner's choice took 74, 46 and 6.5. On one machine a local seek gains no CPU over the gateway; it is there for the link and the gateway's core. The promoters' section is worth a factor of four by itself.

| change | gain by itself |
| --- | --- |
| an entry's test takes its masks from a table made once for the look-up | 140 to 107 ns a candidate, two runs each |
| a radix sort of the candidates | not timed alone; the sort was 7% of a repeat |
| a seek of the whole text gives up where local seeks would have cost as much | not timed alone; the wasted seek was 12% of a repeat |

## Choosing seeds

Counting the lines read for each seed showed that the cost model was off. It charged 1 ns for an entry, and so chose last seeds of seven and eight bases. One entry in a hundred of those passes its sieve and costs two more misses.

| 22 million entries, in batches | bucket reads | lines from the file | µs a motif |
| --- | --- | --- | --- |
| 1 ns an entry | 167 | 215 | 38 |
| 3 ns | | | 27 |
| **6 ns** | 191 | 82 | |
| 8 ns | | | 29 |

A seed that starts after base 12 cannot see the motif's first letters, and gave 1.5 false candidates for a random motif with three mismatches. Each may cost a call, so a query of few motifs now prices them as calls.

## Other searches

The same cohort and script, CPU ms, the release and this design in turn:

| | release | now |
| --- | --- | --- |
| a guide, 4 mismatches | 702 | 104 |
| the same with `NGG` | 25 | 13 |
| 20 such guides | 354 | 128 |
| an 8-mer in promoters | 20 | 14 |
| an 8-mer | 22 to 25 | 50 to 59 |
| a 12-mer, exact | 3.3 to 4.2 | 6.6 to 11 |
| a 12-mer, 1 mismatch | 8 to 11 | 15 |
| a 16-mer, 2 mismatches | 4.2 to 5.6 | 6.7 to 9.1 |

**Short motifs outside a track got slower.** One mismatch more gives an exact 8-mer 25 times the candidates, and each costs some 700 ns to look up its edits, nearly always in vain. The release's candidates grew with the cohort and these do not, so the gap should close as samples come. With 9,000 genomes of 5 Mb the four cases took 1.0 to 1.3 times the release's CPU. The table is from before [near misses were dropped](#near-misses), which halves the 8-mer's cost.

The 418 SARS-CoV-2 genomes turned deep and went from 0.4 to 0.6 MB. So a dictionary under 1 Mb now never does.

## Near misses

400 genomes of 20 Mb on one node, by `searches.py`, CPU ms. The release ran at the same time, and all gave the same answers. The ranges are over runs of 1.5 s once the compiler had mostly settled. The cohort of 1,000 was not measured again.

| | release | before | with edited bases |
| --- | --- | --- | --- |
| an 8-mer | 4.3 to 6.9 | 19 to 22 | 8.7 to 11.7 |
| a 10-mer, 1 mismatch | 7.7 to 9.5 | 23 to 25 | 14 to 16 |
| a 10-mer, exact | 0.7 to 1.3 | 3.2 to 4.9 | 3.3 to 4.6 |
| a 12-mer, 1 mismatch | 1.2 to 2.9 | 4.6 | 4.4 to 5.6 |
| a 12-mer, exact | 0.5 to 1.1 | 2.3 | 1.5 |
| a 16-mer, 2 mismatches | 0.9 to 1.8 | 2.1 | 2.1 |

The planner could not help by choosing a scan, which took 67 ms for the 8-mer. Nor could the settling alone: it was 52% of the profile, and the seek and its sorts, at 27%, already cost about what the release did. So near misses must go as their entries are read. The entry shows where its mismatches lie, and a local seek now asks a bitmap of the range's edited bases about those places. The bitmap is made from the edits when first needed, and cached, so no file changed.

| the 8-mer | CPU ms |
| --- | --- |
| a local seek with no bitmap | 19 |
| bits for substitutions, and some 35 for each other edit | 13 to 14 |
| **for another edit, only the bases in which its end windows differ** | 9 |

Substitutions alone are not enough. An indel's first and last windows may differ from the plain text in one base, and then have no entries either. Leaving those out fails `SectionsTest`.

Making the bitmaps is not free. The first 8-mer after a load took 106 ms, and the next ones 8; the node's CPU was 280 ms against 40 to 70, with the load's aftermath in both. A node with more than 130 to 260 Mb of dictionary outgrows the cache of 32 MiB, and makes some again for each such query. That was not measured. So only seeks with a chance candidate in 4,000 entries use them.

**The regression is smaller, not gone.** The last four rows have too few candidates for that rule, and go through the gateway as before; their differences are noise. A local seek of the exact 10-mer or of the 12-mer with a mismatch, without a bitmap, cost 5 and 8 ms. The 8-mer still reads 25 entries for each hit. Entries for substitutions would end that, at the price in bytes that [edits](edits.md#with-entries-for-substitutions-or-with-a-mismatch-more) gives.

## What was missed

- **A census in genes still calls about 30 nodes at full size**, by a simulation of the placement. Its 40 seeds have unrelated prefixes, so it calls nearly every node that the genes' sections lie on. Only fewer bytes, or nodes that hold nothing else, would help: 13 calls.
- **Listing 10,000 single-copy motifs in 64 samples costs what it did**: 58 to 70 µs a motif against the release's 44 to 68, where 0.7 of it was the target. Before the new seeds the seek was 41% of that, with no hot spot. Stride 2 would halve the seek, for two thirds more bytes.
- **An entry is still 11 bytes**, and takes about 260 ns to sort and 100 to cut. Pointers that count on through the families would save 4 to 7 bits. Between 4 and 8% of the `variant` entries are exact repeats.

A cohort of 5 Mb genomes misled us at first. Each sample has one private rearrangement whatever its size, so with 9,000 its dictionary is six genomes.
