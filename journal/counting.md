# From candidates to counts

This is about 0.1.0, in which every variant was a piece of text, and its `TextBench`. [Edits](edits.md) has what changed since.

Figures are CPU time of one thread on a shared machine with a load of 20 to 100, from
`experiments/span-layouts/TextBench.java`, without the suffix array or the network unless stated. The
cohort is 64 genomes of 50 Mb, where a repeat 24-mer with 2 mismatches has 329,000 hits.

## The wrong guess: that the work is in the hits

The target is 5 ns a hit, and the plan was bit-sliced counters. The first version (9f42dc9) took 89 ns
a hit, and its profile had almost nothing in the counting loop. It took 2.3 µs for each of 12,900
*candidates*, in plain reads of headers, events and bitmaps. A test of the machine explained it:

| A random read in 128 MB | ns |
| --- | --- |
| whose address depends on the one before | 272 |
| independent, in a tight loop | 21 |

A look-up is about seven dependent reads. Java has no prefetch instruction, so candidates now go in
waves (ce52b7d): each step lists the addresses that the next will need for all of them, and one tight
loop reads those.

| | First version | Waves | Now |
| --- | --- | --- | --- |
| Repeat count, ns a hit | 89 | 22 | 15 to 23 |
| Repeat inside promoters, ms | 11.8 | 1.6 | 1.4 |
| Single-copy count, µs | 21 | 11 | 6 to 7 |
| The same in requests of 2,048, µs a motif | 10.4 | 4.3 | 3.5 |
| Repeat listing, ns a row | 180 | 125 | 102 to 138 |

The first column had two blocks of 32 lanes for each family and the others one of 64, which accounts
for up to half of its look-ups. The last also has the smaller dictionary of 20-base anchors.

**The target is missed at 64 samples.** Through a three-node cluster, 20 repeat motifs in one query cost
21 to 24 ns a hit in all nodes together. A candidate has only 29 carriers on average, since most are
variants' pieces, and 5 ns would leave it 145 ns for seven misses, the seek and the network. With 1,000
samples a candidate has 164 carriers, and a hit costs 7 ns. To go further, store for each variant's piece
which stretch of the backbone it replaces, so that its carriers come from the backbone's look-up.

## Counting by words of samples

Most lanes carry a hit on the backbone. At first such a hit was *owed* to the 64 lanes of a word and
taken back from the few that lack it (up to 2ddbe88). That still read every lane's sample once a block.
Now a block's lanes ascend by sample, so `Long.compress` turns a word of selected samples into lanes,
and `Long.expand` turns carriers back. Counters are one byte a sample, and eight additions count any 64.

The guess was that visiting lanes was most of a count at 9,000 samples. It was 13% of a repeat census
in genes, and [checks on read](checks-on-read.md), which came at the same time, took more than it gave.

## 9,000 samples, with checks

The large cohort is the first 2.5 Mb of each of 9,000 genomes of 50 Mb, cut by a local change to `synth`,
in 45 batches merged by four. Small genomes would not do, since each has one rearrangement of its own
whatever its size. A repeat over whole genomes costs 20 times these figures. Censuses select a fifth
of the samples. Each figure is the median of three runs, with the two builds side by side on a shared machine.

| Work in `match` | Samples | 2ddbe88, no checks | With checks |
| --- | --- | --- | --- |
| Repeat census in promoters, ms | 9,000 | 2.6 (2.2 to 3.2) | 1.26 (1.17 to 1.30) |
| Repeat census in genes, ms | 9,000 | 11.3 (8.8 to 12.7) | 6.7 (6.6 to 6.8) |
| Repeat count with no filter, ms | 9,000 | 14.1 (13.3 to 15.2) | 14.7 (14.1 to 15.2) |
| Single-copy census in genes, µs | 9,000 | 203 (174 to 220) | 204 (166 to 207) |
| One repeat counted, ns a hit | 64 | 28 (22 to 30) | 28 (28 to 50) |
| 20 repeats counted, ns a hit | 64 | 11.5 (10.2 to 12.2) | 10.1 (7.8 to 11.9) |
| 20 repeats listed, ns a row | 64 | 116 (115 to 119) | 50 (34 to 64) |

The censuses gained from [marks that decide more](marks.md). The listing gained from columns filled a hit
at a time, and from each lane remembering its shift while a block's hits come in order of rank.

Counting what one repeat does in the large cohort explained the rest:

| | No filter | In genes |
| --- | --- | --- |
| Families with a hit | 482 | 255 |
| Blocks opened | 1,336 | 816 |
| Look-ups of a hit in a block | 26,845 | 7,730 |
| of which find a carrier | 9,989 | 3,123 |
| Stretches of 256 bytes checked | 36,000 | 26,000, before the marks were mended |

So the cost is in scattered reads, and a check makes each fetch five cache lines where it needed one.
A sample has only some 80 bins in that text. The other families come from variants that make or break
an anchor, and have a few lanes each. Even a single-copy motif opens 12 families and 44 blocks.

A bitmap of the cells that a block uses would save most empty look-ups, but by estimate reading it costs
as many checks as it saves, so it was not built. What to try next, in order:

1. Send a bin whose anchor is rare to the family that already has its text. That would remove most
   families from a query, and their copies from the dictionaries and the suffix array.
   [Landmarks](landmarks.md) now do that.
2. Let a seek say when an entry has already proved the whole motif. A count could then skip the dictionary.
3. Give buckets and events a check in each cache line, as suffix runs have.

## End to end at 64 samples

Three nodes and the client shared four cores of a busy machine. Each query had 20 repeat motifs, and the
two builds gave the same rows in three alternating runs.

| CPU | 2ddbe88, no checks | With checks | Target |
| --- | --- | --- | --- |
| Counted, ns a hit | 28.7, 28.7, 29.3 | 30.6, 26.2, 28.8 | 5 |
| Listed, ns a row | 455, 463, 473 | 331, 328, 338 | 100 |

One later run of `bench peers --only repeats`, with one sample checked against bowtie, gave 25.4 and 227.

**Both targets are missed.** The nodes' profile has no single cause:

| Share of the nodes' CPU | Counted | Listed |
| --- | --- | --- |
| seek | 19% | 3% |
| `match` | 28% | 18% |
| packing and unpacking rows | | 7% |
| network threads | 11% | 25% |
| TSV | | 11% |
| writing to the client | | 8% |
| JIT compiler | 21% | 9% |

The client adds 42 ns a row. The seek alone takes 150 to 220 ns a candidate, which is all that 5 ns a hit allows.

## Cheaper rows

Half of a listed row's cost is in moving it, so we tried each stage. Two clusters, one with the change, shared six cores of a busy machine and answered the 20 repeats (7.4 million rows) in turn, a second at a time. Identical builds were not run as a pair, and differences under 3% may be noise. Bowtie took 3,500 ns a hit that day, against 5,700 on the day of the [published figures](../docs/performance.md), so only pairs compare.

| Change | CPU, ms a query, before and after | Kept |
| --- | --- | --- |
| Text codes packed and unpacked in one pass, and short cells read from a padded table | nodes 712 and 699, 776 and 778; in the profile these steps fell from 15% to 10% | yes |
| The client's selector thread queues a reply's buffers itself | client 210 and 172, 208 and 158 | yes |
| Netty may write 256 KiB at once, not 64 | ran with the first row; the network threads' share stayed at 21 to 23% | no |
| Room for two batches given at once | nodes 660 and 659, 687 and 683 | no |
| Huge pages for the heap | nodes 638 and 647 | no |
| The compiler may inline Netty's buffers and channels | nodes 654 and 638, 608 and 584; its cost to a fresh node was not measured | no |
| Batches four times as large, not run as a pair | nodes 652 and 766 | no |

The guess was that messages and wake-ups made the network threads' share. Larger batches did take it from 19% to 14%, and the query was no cheaper, perhaps because a batch no longer fitted the processor's cache. They would also move the borders of a listing's numbered parts, on which two builds must agree while a cluster is upgraded node by node.

The client's change also halves its share of a short query, from 1.2 to 0.6 ms for the region join. A client that has uploaded goes back to worker threads, since reading an upload can block.

**`bench peers` could not see these gains.** On six cores of a machine with a load of 34 to 137, a listed row took 212, 193 and 226 ns before (`44a69cb`) and 208, 226 and 188 after (`f7d0089`), in alternating runs. While the machine was quieter the later build took 120 ns, and 11.2 for a counted hit. That too misses both targets.

What is left on the nodes is `match` 25%, network threads 19%, TSV 15%, writing to the client 14%, packing and unpacking 8%, and handing batches over 5%. Helidon copies each chunk twice more before it writes it, which is 4%. To try next: send the motif, strand and chrom once for all of a hit's carriers, and format them once. That shrinks three of those stages, but needs a new kind of column and a new version of the parts.

## Candidates and totals on their way

A repeat in the whole stand-in has some 110,000 candidates, which all pass in and out of one gateway. At
eight bytes each way, that is 1.8 MB, or 38 ms of the 47 MB/s links on which the 10 million hits missed
their 100 ms. They now travel as varints of their differences (4c4da80), about three bytes by estimate.
The gain on such a link was not measured.

Every reply has a row for each selected sample. Finding a sample's group by its id instead of a hash
took the sum of 32 replies from 15.6 to 4.3 ns a row.

## Seek or scan, near the crossover

Nodes' CPU for one random motif in 64 genomes, in ms; the mean of ten, in one run.

| Letters, mismatches | Filter | Seek | Scan | Chosen before | Chosen now |
| --- | --- | --- | --- | --- | --- |
| 16, 2 | none | 14 | 130 | seek | seek |
| 12, 2 | none | 66 | 112 | seek | seek |
| 16, 3 | none | 137 | 123 | seek | seek |
| 12, 1 | promoter | 11 | 26 | seek | seek |
| 12, 2 | promoter | 78 | 37 | seek | scan |
| 16, 3 | promoter | 139 | 21 | seek | scan |

The estimate had not known that marks confine a scan. It now bounds a track's share of the text by its
number of regions times its longest. That suits promoters, and takes genes for the whole text. It is too
low for peaks, which differ between samples.

## Scanning

The first scanner kept four bit-sliced counters in registers for 64 offsets, and stopped once all had
too many mismatches. The estimate was 2 Gb a CPU second for a motif, and it ran at 0.6. The same counters
as arrays over 512 strips, one plain loop for each letter and bit, are written for the JIT to vectorise
and run at 1.4 to 2.3 on this AVX-512 machine. Only 2k + 8 letters are tested, and the survivors are
checked like any other candidates. Strips that marks rule out are never added.

## PAMs and long motifs

A PAM is made part of the pattern, so a 20-base guide with NGG is decided in one dictionary window and
its seeds gain two letters. The suffix array treats the PAM as letters that may differ, and the exact
match is required afterwards.

A pattern over 32 letters needs the sample's own text. At first every selected lane of a block was
decoded for it. Now the lanes that stay in one span for the whole pattern share one comparison with the
dictionary, and only the rest are decoded (f15938b). The cliff is still there: a 40-letter repeat costs
244 ns a hit at 64 samples and 437 at 1,000, because decoding any lane sweeps all of its block's events.

## How it is checked

`MatchScanTest` compares seek and scan with brute force through random batches, merges of any subset,
splits, replaced tracks and rebuilds. Besides its 12 seeds, 300 more were run once and passed. Of four
planted faults, two were caught. One was a check that proved redundant and was removed. The other drops
the marks for a halo under 32 bases, and is caught since the test gained regions just past a bin's edge.
