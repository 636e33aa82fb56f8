# Suffix entries, seeds and the stride

## The problem

Two targets meet here. A 24-base motif with two mismatches may cost 36 µs in all, of which we allowed the seek 15. And the index may take 3.5 bytes a base on unrelated genomes and 0.045 on 1,000 related ones. A sparser array is smaller and slower.

Times below are thread CPU time from `experiments/suffix-strides/SeekBench.java`, and include planning and routing. The machine was shared and overloaded throughout: the same run varied by up to twofold, so small differences mean nothing.

## Seeds

The first design cut the motif into three exact seeds and read their whole buckets. In its sketch, stride 4 read 98,000 entries a motif, because in some phases the last seed has only five bases.

A suffix filter (Kärkkäinen and Na, "Faster filters for approximate string matching") starts a seed at each part and lets it run to the motif's end, with one more mismatch allowed at each later part. An early part can then be short, since the array's order keeps narrowing the search beyond it, and the last part gets the bases. A small dynamic programme picks the part lengths by expected cost, cached by the motif's shape. At stride 4 a random motif now reads 2,000 to 4,000 entries.

It also gave uniqueness for free. The last seed that fits a match is the one with exactly its allowance of mismatches to its right, and an entry holds all those bases. So each shard can tell alone whether a match is its to report.

A look-up is one long that names a seed and a key prefix. The shard expands it into buckets, about nine a look-up, so the gateway never sees them.

## Making the seek fast

We guessed 10 µs from the number of entries, and the first version (commit 45d98f4) took 53 to 62. It read only 4,000 entries, but in 163 places. On this virtual machine a dependent read of a random page of a mapped file took about 340 ns, and independent reads in a flat loop about 17 ns.

| step, at stride 4 on 115 Mb | µs a random motif |
| --- | --- |
| batches of buckets, each touched and then scanned in a loop of its own | 53 |
| the same, without touching | 71 |
| the same, with look-ups sorted by key | 55 |
| flat loops over whole cache lines, unsorted | 34 |
| flat loops, sorted (commit 08fa9c7) | 24 to 37 |

Sorting alone did nothing, since loops of uneven length kept the misses from overlapping. Finer bucket tables halved the entries read, for 0.8 bytes an entry and no clear gain in time; the mean bucket was set between the two, at 3 to 12 entries. Writing files in 2 MiB steps did make the kernel map them with huge pages, but in a small test that gained only 10 to 25%, and was not pursued.

## Making entries small

An entry is 12 bases on the left, 24 on the right and a pointer. The bucket table implies the first bases, and pointer bits take their place in the word.

- **The end of a piece needs no entries.** No match starts in a piece's last 31 bases. With seeds starting no later than base 19, a 63-base piece needs entries for 51 positions. The cost is that a stride of 4 can seek four mismatches at most, however long the motif.
- **Beyond a piece come random bases.** Padding with A would send the tails of all short pieces to a few buckets.
- **A family's number in the run** replaces its 23-bit key (commit 78a7045). Unrelated genomes went from 3.47 to 3.08 bytes a base, and related ones from 0.056 to 0.046. A real human cohort has 60 times the families, so it would gain half as much.

We had planned on a dictionary of 6.6 genomes for 1,000 samples, as in the sketch. The synthetic cohort has many more rare variants, and the array's size implies about 15. That is why the last step was needed.

## The stride

Seeks are on a 115 Mb dictionary in 16 ranges, on one reserved core, as the median of seven rounds. Sizes are of whole one-node clusters after merges: 1,000 related genomes of 2 Mb, and 4 unrelated ones of 20 Mb.

| stride | µs, single-copy in batches | µs, random in batches | µs, alone | ranges asked | bytes a base, related | unrelated |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 20 | 12 | 34 | 8.5 | 0.091* | 6.5* |
| 3 | 18 | 16 | 34 | 10.9 | 0.055 | 3.9 |
| **4** | 23 | 28 | 51 | 12.5 | 0.046 | 3.1 |
| 5 | 51 | 30 | 51 | 13.6 | 0.041 | 2.6 |

\* Before family numbers.

Stride 4 is the default: the densest that meets the unrelated target, and the sparsest that can seek the four mismatches of a guide screen. Stride 5 meets the related target too, at some cost in time (its 51 µs was 34 in another run, beside 35 for stride 4). A random motif gives 0.05 false candidates at stride 4.

## What was missed

The seek takes 23 to 35 µs here, not 15, and the related cohort 0.046 bytes a base, not 0.045. Larger genomes have more families, and will add a little to that. In the profile, about a third of the seek waits for memory and a quarter compares words.

The cost also grows more than hoped. On 1.7 Gb in 200 ranges of three runs, a random motif took 79 µs and a single-copy one 122 µs, with 24 candidates, from 28 ranges. That is about three times the work for 15 times the text, which fits each run being searched on its own. A repeat costs about 50 ns a candidate.

These figures are from before runs were checked as they are read. [Batches of motifs](motif-batches.md) has the layout that replaced the words, and the seek's present cost.
