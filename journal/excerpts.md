# Excerpts: counting a repeat from the heap

Unless a section says otherwise, times are of the *bin step*: from candidates to sums, on one thread, without the seek or
the network. `experiments/census-costs/RepeatBench.java` loads several builds into one JVM and gives them one motif each in
turn, so ratios repeat within about 5% though the machine had a load of 20 to 110. Every pair of builds gave the same
answers. The cohort is the stand-in, with one TEXT file a range. "Before" is `8729af8`.

## The problem

Repeats are 3% of the traffic and set its p99. [Settling](edits.md) was 30 to 60% of one, with no hot spot. So we
counted what an Alu-like 24-mer does for its 8,800 copies:

| | No filter | In genes | In promoters |
| --- | --- | --- | --- |
| Look-ups of a candidate in a block | 29,000 | 11,400 | 680 |
| Blocks opened | 1,500 | 1,240 | 410 |
| Edits judged | 134,000 | 54,000 | 2,800 |
| Moves of a cover | 17,800 | 6,900 | 380 |
| Sets of lanes decoded | 23,000 | 9,200 | 580 |
| Bitmaps of 9,000 lanes added | 10,300 | 4,100 | 200 |
| Lanes turned into samples one by one | 466,000 | 140,000 | 6,500 |
| Pages of TEXT checked, of 256 bytes | 109,000 | 55,000 | 6,200 |
| MB allocated | 10 | 11 | 2.5 |

A scattered page costs 100 to 125 ns to fetch, copy and check, even with 32 misses in flight. That makes 11 ms with no
filter, against a floor of 4.5 for the counting alone. The step took 50 to 65.

## The wrong guess: that it waited for memory

With one range, which fits the processor's cache, a candidate still cost 1.4 µs. The time was in instructions: checking,
unpacking and searching, a little of each. Making each piece cheaper gained a fifth in all.

| Change | Ratio to the build before it | Kept |
| --- | --- | --- |
| One CRC over 32 pages, compared with their checksums combined | 0.98; the CRC itself fell from 24 to 9 ns a page | yes |
| The same with `MemorySegment.copy` | 1.05 | no |
| Carry-save addition of bitmaps, and listed lanes checked a word at a time | 0.86 | yes |
| Searches that check only the two entries that prove them; edits decoded once | 1.00, in promoters 0.97 | yes, for fewer pages |
| One search of a cover for each hit, and one queue of pages | 1.00, in genes 0.97 | yes |
| Marks decide [inserted starts](#inserted-starts) | in genes 0.87, in promoters 0.93 | yes |
| Reads by raw address with one bounds check | 0.97 to 0.99 | no |
| Another collector, or a young generation that fits the cache | 1.0, in separate JVMs | no |

That build is `f29533a`. It is the rival design: no state between requests, at 0.8 to 0.9 of the cost before.

## The choice

All motifs of a repeat family lead to the same stretches of text, and each request decoded and checked them again. An
*excerpt* is up to 128 starts of a family, decoded once. It has the dictionary's bases, the samples that follow them, and
each edit with its carriers.

- It ends wherever any block's cover changes, so carriers are intersected with the cover once, when it is made.
- It names samples, not lanes, and joins all of a range's files. A count then opens no block.
- Nearly all samples are a range less a few, so a hit is two additions and its exceptions. This is counting by
  differences, which [did not pay](edits.md#wrong-guesses) while the reading cost more.
- It depends on no motif, track or selection, so it is no cache of results.

Starts near a bin's edge, samples that must be tested by position, and counts by strand or mismatches still go through
the blocks. So do listings.

| Option | Why not |
| --- | --- |
| A layout with a check in each cache line | By estimate it saves 160 of 1,400 ns a candidate. |
| The blocks' columns copied to the heap as they are | It saves only the checks, about two fifths by the profile, and still pays for each file. |
| Excerpts as the only path | Text that outgrows the heap would cost several times as much. |
| Eviction of the least used | The same, whenever the repeats asked for do not fit. |

None of these was built.

## What it gained

Final build (`e7c21a8`) over the one before, with the excerpts made. The motifs were drawn afresh, and nothing was tuned
to the last column's cohort.

| | Stand-in, ms | Ratio | 3,200 samples, three files a range | 600 fragmented of 10 Mb, another seed |
| --- | --- | --- | --- | --- |
| No filter | 66 and 22 | 0.35 | 0.22 | 0.38 |
| In genes | 35 and 12 | 0.34 | 0.25 | 0.44 |
| In promoters | 3.0 and 1.1 | 0.37 | 0.25 | 0.52 |
| In peaks | 140 and 89 | 0.66 | | 0.55 |
| Satellite, 6 million hits | 28 and 8 | 0.28 | | 0.40 |
| Microsatellite, 139 million hits | 108 and 46 | 0.45 | | 0.40 |
| Poly-A in genes, 179 million hits | 149 and 70 | 0.49 | | |
| A repeat listed in 64 samples | 128 and 112 | 0.88 | | 1.01 |
| A single-copy motif | 0.11 and 0.10 | 0.90 | | 0.95 |

Excerpts by themselves took the rival's 0.8 to between 0.31 and 0.44. Later changes:

| Change | Gain by itself |
| --- | --- |
| A busy track's cells on the heap, and its holders parsed once a request | promoters 0.89, with three files 0.74; genes 1.0 and 0.94 |
| A tally lists words with only ones in a loop of their own | single-copy 0.88 |
| An index of each excerpt's edits by 16 offsets | 0.98 |
| Peaks skip the bitmaps that are empty | 0.95 |
| Long stretches of any file are checked in batches | peaks 0.97 |
| Peaks list their fitting marks before they set bits | **1.08**, not kept |

## What it costs

**Making one costs about four candidates.** So only one miss in six does, and a range warms over some dozens of repeats.
Motifs that are common by chance make none.

| Ratio to before | No filter | Genes | Promoters |
| --- | --- | --- | --- |
| The first request | **1.52** | **1.41** | **1.22** |
| No room for excerpts | 0.86 | 0.81 | 0.88 |

Every commit and every merge of TEXT starts a range afresh.

**Heap.** 200 repeats in genes made 120 MB for the whole stand-in. A node at full size has under half as much text, which
makes some 45 MB, by arithmetic. Excerpts get an eighth of the heap, are held softly, and go after a minute's disuse or an
hour. The collector copies them while they are young, so nodes now promote survivors sooner.

**A second path to compile.** It also repeats the settler's rule for an edit, in ten lines. `ExcerptCountsTest` therefore counts
at every offset against brute force. Of seven planted faults the random scans caught three, and that test all seven, one
of them in only two seeds of nine. A batch check that always passes fails `SilentDamageTest`.

## Inserted starts

A hit that began in inserted letters was tested by position, since marks know no such start. That was 13% of the step in
genes. Worse, it was nearly the only reason for a census to read region files, which are seldom in memory.

Marks are exact for any locus within a start's window. So they decide such a hit from the start before the insertion, if
it lies in that window. About 21 hits of a repeat in genes are left, at the ends of long insertions. The windows on both
sides cannot settle those: two regions that meet there give the same marks as one.

## End to end, and what was missed

`bench costs` on four fresh nodes of a quiet 32-core machine, warmed for 30 s, three runs in turn. The later build,
`ef115fe`, has other changes too. CPU ms of all nodes:

| | Before | Now | Target |
| --- | --- | --- | --- |
| No filter | 126, 139, 124 | 86, 106, 103 | 25 |
| In genes | 79, 92, 83 | 63, 80, 71 | 15 |
| In promoters | 15.0, 15.1, 15.8 | 11.0, 11.4, 11.2 | 5 |
| In peaks | 168, 256, 216 | **208**, 206, 130 | 100 |
| Satellite | 43, 48, 46 | 26, 39, 23 | |
| Microsatellite | 129, 186, 168 | 85, 99, 73 | |

**All four targets are missed,** and the gain in peaks is within the noise. An earlier day's runs of the old code took 85 to 101,
59 to 69, 8 to 10 and 141 to 150 ms, so the machine or the shorter warm-up costs as much as this work gained.

We suspect the warm-up: a row is asked only 40 to 430 times while it is measured, and two paths must be compiled. On the
crowded machine, after 70 s of 300 different motifs, `f820799` and `e7c21a8` ran once each, one after the other:

| CPU ms, of which the compiler took 1 to 14% | Before | Now |
| --- | --- | --- |
| No filter | 98 | 49 |
| In genes | 65 | 34 |
| In promoters | 9.4 | 6.3 |
| In peaks | 263 | 160 |

The rehearsal for the ahead-of-time cache asks its repeats 400 at a time, and so probably never reaches the excerpts.

With 64 genomes, `bench peers --only repeats` ran beside `f820799` on the crowded machine. A counted hit took 17.4, 17.7
and 16.0 ns against 24.3, 24.3 and 24.5, and the target is 5. A listed row took 307 to 332 ns against 431 to 499, and the
target is 100. The bin step of a listing hardly changed, so that gain is from other changes.

At full size, on one overloaded node and in 1,400 samples of its profile, the bin step was 7% of the CPU, local seeks 2%
and the compiler 45%.

What was left of the step in genes, before the cells were kept: judging edits 16%, finding excerpts 15%, adding steps 12%, marks 15%, and a quarter for
the few candidates that need their blocks. The local seek, at 8 ms, now costs nearly as much. In peaks two thirds
is the stab, which reads 1,000 marks for a hit at 2 ns each. A run does not say how long its longest mark is, so all that
begin before the hit are read.
