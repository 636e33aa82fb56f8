# How spans are stored

This is about 0.1.0, in which every variant was a piece of text, and its `TextBench`. [Edits](edits.md) has what changed since.

Figures are CPU time of one thread on a shared 32-core machine with a load of 40 to 100, from
`experiments/span-layouts/TextBench.java`. Repeated runs differed by up to 40%, so the variants in one
table ran at the same time. Sizes are exact. Times leave out the suffix array and the network.

## Problem

A sample's bin has about 115 spans, and nearly all are shared with other samples. At 10 bytes a span
they would be the largest part of the index. They are also read in two orders: a hit asks "who has
this offset, and where?", and export asks for one sample's text.

## Choice

A family's bins are the *lanes* of a block. Spans are stored as events in dictionary order: at this
offset, this set of lanes starts or stops. A variant costs four events however many samples carry it,
and a hit is answered by a bitmap of lanes. Each segment between events has one usual position, and a
lane stores only where its shift from that changes, which is at its indels. Export, merges and marks
decode a block in one sweep, so there is no second copy in position order.

Two things keep positions out of a count. A bin never uses an offset twice
([tiling.md](tiling.md)), so a lane is a bin and a bit is a hit. And the starts that a bin owns for
any motif of up to 32 letters are kept apart from its flanks, with a flag on the segments within 31
bases of an edge or a gap. Only those need a position to decide ownership.

## How many lanes a block

One lane is a span list for each bin, though a costly one, since a block has 500 bytes of headers.

1,000 related genomes of 50 Mb, loaded by 200 and merged by four. One range held an eighth of the keys,
and times for a motif are scaled to all eight.

| Lanes | TEXT, bytes a base | Single-copy count, µs | Repeat count, ns a hit | Repeat in genes, ms | Listing, ns a row | Merging, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.0562 | 1,450 | 498 | 818 | 792 | 1.1 |
| 64 | 0.0142 | 57 | 12.2 | 36 | 126 | 1.0 |
| 256 | 0.0121 | 44 | 7.5 | 22 | 106 | 1.6 |
| **1,024** | 0.0120 | 29 | 7.1 | 18 | 104 | 6.1 |

9,000 related genomes of 4 Mb in 45 batches, a quarter of the keys. Each sample has one rearrangement
of its own whatever its size, so this dictionary (56 genomes) is larger than the stand-in's would be.

| Lanes | TEXT | Single-copy count, µs | Repeat count, ns a hit | Repeat in genes, ms | Merging, s |
| --- | --- | --- | --- | --- | --- |
| 256 | 0.0110 | 539 | 17.4 | 65 | 3.7 |
| **1,024** | 0.0105 | 479 | 9.9 | 49 | 14 |
| 4,096 | 0.0123 | 510 | 9.9 | 32 | 29 |

| Cohort | Lanes | TEXT | of which dictionary | Single-copy count, µs | Repeat count, ns a hit |
| --- | --- | --- | --- | --- | --- |
| 200 fragmented, 10 Mb | 1 | 0.0581 | 0.0071 | 265 | 443 |
| | 64 | 0.0209 | 0.0071 | 16 | 25 |
| | **1,024** | 0.0181 | 0.0071 | 14 | 18 |
| 8 unrelated, 10 Mb | 1 | 0.2833 | 0.2638 | 3.0 | 526 |
| | **1,024** | 0.2832 | 0.2638 | 3.7 | 531 |

The first plan was 64 lanes, one word a hit. But the dictionary hits of a motif and the blocks of a
family both grow with the cohort, and every pair is a look-up. Wide blocks cut that product. At 4,096
the bitmaps outgrow the saving, and merges take twice as long again. The price of 1,024 over 256 is in
merging, because a narrow block is soon full and is then copied as it is.

## What went wrong

**Ranking segments by usual position.** A lane's shifts are run-length coded in an order of segments,
and the obvious order is by usual position (up to f15938b). TEXT then took 0.0153 bytes a base, and a
dump showed blocks of 2.5 MB with 750 shifts a lane. Text that the first lane lacks gets the same usual
positions as the text after it, so its carriers alternate between two shifts. Linking each new segment
after the lane's previous one gave 0.0127 (5f45ee2), and needs no sort.

**Checkpoints and a binary search** (9f42dc9). Every 16th event had a whole bitmap in a column of its
own, and events were found by bisection. That was a long chain of cache misses
([counting.md](counting.md)). Now a bucket table finds the event. An event holds the whole set whenever
that is nearly free, as in every variant's piece, and otherwise once in as many events as the set has words.

**Reading by raw address.** Without `MemorySegment`'s checks, a count took 21 to 33% less and a listing
23 to 40% less, in two paired runs. With the bounds checks that would make it safe, the gain fell
within the noise (+8%, −6%), so columns are read through the segment.

## Left

Bitmaps are about half of a wide block, though most are likely to have only a few lanes set. Short lists for
those were not tried. A few families, probably the satellites, take ten times the usual bytes, from
some 800 spans a bin.
