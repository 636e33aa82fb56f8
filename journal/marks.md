# Marks: deciding region tests without positions

This is the design of release 0.1.0; [exact marks](exact-marks.md) replaced it.

Figures are CPU time of one thread on a shared machine, from `experiments/span-layouts/TextBench.java`.

## Problem

Testing one hit against one sample's regions takes its position, its bin's list and a search: 70 to
150 ns, where counting it takes 7 to 15. Every census has such a test, and a repeat has millions of hits.

## Choice

For each family and track there are two bits for every 32 dictionary offsets. *Touched*: in some sample
a window here meets a region. *Shallow*: in some sample with the track it is not inside one. Untouched
means no for every carrier, and the candidate is dropped before its text is read. Touched and not shallow
means yes for every carrier. Both bits only ever turn on, so replacing
a track or removing a sample needs no care: stale bits cost time, never an answer.

The filter is evaluated in three values for each dictionary hit, so `NOT`, `OR`, strands and mismatch
counts all work, and only "maybe" goes on to the test for each sample.

Exact masks of lanes for each region were considered and not built. They would tie MARKS files to the
lane numbers of TEXT files, which change at every merge.

64 genomes of 50 Mb, a repeat with 11,400 candidates and 329,000 hits:

| Filter | Samples | ms |
| --- | --- | --- |
| none | all | 4.9 |
| inside a promoter | 20% | 1.4 |
| inside a gene | 20% | 3.1 |
| inside a peak, which differ in every sample, so that marks decide little | all | 24 |
| none, by a scan (of a single-copy motif) | all | 61 |
| inside a promoter, by a scan | all | 9.8 |

Marks take 0.0003 bytes a base at 1,000 related genomes with three tracks. On unrelated genomes they
take 0.025, a tenth of the dictionary, and save nothing that is shared.

## The wrong guess: that samples agree

With 64 samples a gene filter cost little. With 1,000 genomes of 2.5 Mb it cost 129 ns for each hit kept,
against 13 for a plain count. One sample in which a rearrangement has cut the gene makes all of it
shallow, and among a thousand there nearly always is one. Real annotations will disagree more.

So a bin that would spoil more than eight deep cells makes its sample an *outlier* of that family and
track (84c421f). Outliers are listed beside the bits, left out of *shallow*, and tested one by one. The
rule is applied as bins arrive, with no vote: it goes wrong only if the first bin is the odd one, which is
as rare as the oddity. Once an eighth of a family's bins are outliers the track is taken to be noisy, and
cells turn shallow as before.

On 1,000 genomes of 50 Mb, a repeat inside genes in 20% of the samples keeps 304,000 hits and takes
18 ms. The version without outliers was not run on that cohort; at 140 ns a test it would add some 40 ms.

## Editions

A build writes a family's marks whole, with all the earlier bits. Queries nevertheless read every file's
copy and combined them. Each part now has an edition number in its file's directory, and only the latest is
read or merged. The two kinds of bit lie apart, without trailing zeros, so a family that no region
touches costs one header.

## Repeats spoiled the marks

At 9,000 samples, a repeat census in genes tested 18,000 carriers one by one to keep 120,800 hits, for a third of
its time. The guess was genes broken by rearrangements, and the plan was marks for several classes of
samples. A print of the cells said otherwise: the undecided ones stood alone, in the midst of a gene or
far from any, and exactly on copies of the repeat.

Two copies of a repeat often share a window. The tiler took such a match wherever it lay, so one sample used
text from inside a gene at a place outside it, and the cell was undecided for all 9,000. The closer a
copy is to the consensus, the likelier this is, and those are the copies that a repeat motif hits.

The tiler now refuses a match of under 128 starts in a long piece far from the bin's diagonal.

| Rule | Result |
| --- | --- |
| only just after the bin leaves the backbone, as at a substitution (a95ff67) | Such tests still took 35% of the census. Bins with long stretches of new text still strayed. |
| **always** (8e61649) | They take 17%. |

| Dictionary | Without the rule | With it |
| --- | --- | --- |
| 9,000 related genomes, the first 2.5 Mb, in genomes | 33 | 33 |
| 400 fragmented of 5 Mb, in genomes | 8.25 | 8.28 |
| six assemblies of *S. aureus*, Mb | 9.19 | 9.23 |
| 90 human C4 haplotypes, Mb | 1.010 | 1.016 |

Which cells remain undecided was not looked into.

## Limits

Marks speak of one window, so they are not used once a motif with its PAMs has over 32 letters. They
cannot rule out `near` at a distance above 0, nor confirm a stranded test. A sample that has a track
but no region in a bin must still be marked, or the others' regions would be taken for its own; the
property test catches that omission when it is planted.
