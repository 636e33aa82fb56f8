# Tiling

This is about 0.1.0, in which every variant was a piece of text, and its `TextBench`. [Edits](edits.md) has what changed since.

Figures are CPU time of one thread on a shared machine, from `experiments/span-layouts/TextBench.java`.
"Tiling" includes writing the blocks.

## Problem

Tiling must run at 300 Mb a CPU second or more, and a load of one sample must not pay for hashing a
dictionary that is many genomes long. Every dictionary base also costs suffix entries, which take nine
times its own two bits, so missed sharing is dear.

## A sparse table, rebuilt for each load

The table holds each piece's first window and the windows on word boundaries: about one offset in 32.
A known variant is met exactly at its piece's first window. Any other shared stretch is met within 32
starts and then extended backwards. The diagonal of the last long span is always tried too, which finds
the few starts between two close variants. A table of every window, or one stored on disk, was not
built: the first is 32 times the work, and the second would be larger than the dictionary.

| Load | Dictionary, in genomes | Mb a CPU second |
| --- | --- | --- |
| each of five batches of 200, 50 Mb | up to 8.0 | 516, 568, 602, 561, 554 |
| one sample after 64 | 2.5 | 260 to 370 |
| one sample after 1,000 | 8.0 | 140 to 210 |
| one sample after 9,000 of 4 Mb | 56 | 27 to 43 |

Batches do not slow with age. One sample does, in step with the dictionary, since it still reads all
of it. That misses the aim, at a cost of one or two CPU seconds for a 50 Mb sample in the worst row.

## No offset twice in a bin

Tiling a tandem repeat against itself would store it once, but one dictionary hit would then be many
hits in one bin, and poly-A would be one span for each start. The tiler instead marks the offsets that
the current bin has taken and appends text when none is free. A repeat is stored at about full length,
the worst case is that of an unrelated genome, and a hit is one bit for each bin everywhere else in the code.

## Whole windows only

A start within 31 bases of a gap or a contig's end has a short window. If the bin is following older
text it goes on doing so, comparing only the bases that it has. Otherwise the new piece is padded with
A. So every used offset has 32 bases in one piece, and the suffix array needs no special case. A match
that runs into the padding is dropped by the edge check.

## Where the dictionary's bases go

The first result for 1,000 genomes of 50 Mb was 8.84 genomes, well over the sketch's 6.6. The guess was
that the sparse table missed matches. A histogram of pieces said otherwise:

| Pieces | Genomes |
| --- | --- |
| each family's first | 3.82 |
| later ones of 200 bases or more | 0.77 |
| exactly 63 bases: one substitution | 3.43 |
| other short ones | 0.80 |

One genome with its flanks is 1.06, so about 3.5 were text stored again in another family. A variant
that hits or makes an anchor starts a family of some 30 kb. The odds fall with the radius as fast as the
cost rises, so only the anchor's length matters. On 64 genomes of 50 Mb:

| Bases hashed | 32 | **20** | 16 |
| --- | --- | --- | --- |
| Dictionary, in genomes | 2.85 | 2.49 | 2.55 |

With 20, the 1,000 genomes take 7.95.

## What failed

A few families have some 800 spans a bin where others have about 100. They are presumably satellites,
where a window with a substitution is often found in another copy. Two remedies were tried on the 1,000 genomes, and dropped:

| Rule | TEXT, bytes a base |
| --- | --- |
| longest match (kept) | 0.01271 |
| never take text further along the backbone if the backbone resumes within 32 starts | 0.01279 |
| move the diagonal only for spans over 384 starts, not 64 | 0.01268 |
| both | 0.01277 |

A rule like the first remedy was adopted later, for another reason: such matches [spoil the marks](marks.md#repeats-spoiled-the-marks).
