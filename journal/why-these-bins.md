# Why these bins

## The problem

Text is shared only within a family, so the same place in two samples must get the same key. Assemblies share neither contig names, coordinates nor strand, which rules out fixed windows. A poor cut never gives a wrong answer. It stores text twice, and every copy costs suffix entries and candidates, so the measure is the dictionary's size in genomes.

The first wrong guesses are those of the one-process sketch made before this code, and their numbers are its own:

- **Any 32-mer may be an anchor.** Poly-T won, and one family took 40% of a cohort. With repeats barred the largest took 0.2%.
- **Store bins as they come.** Contigs on random strands doubled the dictionary; hence the flip bit.
- **Wider bins are better.** A 128 kb radius gained nothing on whole chromosomes and lost 75% on 100 kb contigs.

The figures below come from `experiments/bin-radii/BinRadii.java`, one run each, when every genome was still cut by its own anchors; sizes do not vary between runs. "Whole" and "fragmented" are 64 synthetic genomes of 10 Mb. *S. aureus* is five strains and one draft assembly.

## The radius

Dictionary in genomes, with bytes a base of the TEXT file in brackets:

| radius | whole | fragmented | *S. aureus* |
| --- | --- | --- | --- |
| 2 kb | 3.49 (0.035) | 3.61 (0.040) | 3.81 (0.285) |
| 4 kb | 2.94 (0.028) | 3.20 (0.031) | 3.28 (0.227) |
| 8 kb | 2.71 (0.024) | 3.19 (0.028) | 3.09 (0.201) |
| **16 kb** | 2.57 (0.022) | 3.41 (0.028) | 3.18 (0.194) |
| 32 kb | 2.65 (0.023) | 3.90 (0.030) | 3.24 (0.193) |
| 64 kb | 2.74 (0.022) | 4.77 (0.038) | 3.49 (0.201) |
| 128 kb | 2.99 (0.025) | 6.27 (0.049) | 3.47 (0.209) |

Small bins pay for their 1 kb flanks, and large ones for contig ends. 8 and 16 kb are close. We kept 16 kb: it wins on whole chromosomes, and has half the bins to copy regions into. A cohort of drafts would do 6% better at 8 kb.

## The anchor's length

We took 32 bases for granted, since that is the tiler's window. That was wrong. At 1,000 genomes of 50 Mb, about 3.7 of the dictionary's 8.8 genomes were text stored again because a variant had broken or made an anchor. The radius cannot cure that, as fewer anchors each lose more text. Only the anchor's length can.

| bases hashed | 32 (`d823cd8`) | 24 | **20** | 16 |
| --- | --- | --- | --- | --- |
| whole | 2.93 | 2.79 | 2.57 | 2.53 |
| *S. aureus* | 3.15 | 3.16 | 3.18 | 3.10 |

The real strains show no gain; we did not find out why. We chose 20 because of the palindrome below, which fixes four bases: 16 would leave 8 million distinct anchors for the 12 million eligible places of a human genome, so most would be shared by unrelated places.

The loss was smaller but still there. A [table of landmarks](landmarks.md) later removed most of it.

## Contig ends

Near an end, part of the radius is unseen. On the fragmented cohort:

| a 32-mer with a clipped radius is | dictionary | families |
| --- | --- | --- |
| never an anchor | 4.47 | 632 |
| an anchor if it wins what is seen | 3.46 | 743 |
| **an anchor if its hash gives it even odds of winning the rest** | 3.41 | 638 |

We expected the odds rule to save more text than 1%. It stays because it also settles tiny contigs: each has a small chance of a family of its own, in proportion to its length, and the rest share 1,024 pools.

## Repeats and ploidy

A fixed limit of two copies would leave a tetraploid with no anchors. The limit is twice the median count of the genome's own sampled 32-mers, and at most 16. Counts are per genome, so they need nothing from the cluster. A test shows that one, two and four copies of a genome get the same families.

A family that takes more than 32 radii from one sample spills to another key. There is no spill across samples, since the key is fixed before the dictionary's size is known. That leaves the limit of 2^28 distinct bases a family.

## Doing it in a small heap, quickly

Letters are packed into scratch space as they arrive. Only hashes under a threshold can win, then about four a radius, so only those are counted. At `d823cd8`, four genomes of 3 Gb, each one contig, loaded on two nodes in 240 s, with at most 191 MB of heap in use after any marking cycle. Their exports were equal to the input, and 2,077,491 hits, 601,921 of them past 2^31, were equal to the reference.

Hashing every position was a third of an upload's profile. Now only 32-mers with an 8-base palindrome in the middle are hashed. The test is the same on both strands and runs on a word at a time. Staging 50 Mb fell from 3.17–3.26 ns a base (`ad8d443`) to 2.05–2.33, in three side-by-side pairs on a busy machine.

What nearly broke the heap was not long contigs but many. With the contig table as one protobuf message, genomes of a million contigs drove nodes into full collections at 1 GiB. The table now streams to scratch space (`4ece373`), and only one such genome is handled at a time. The same load then ran in a 700 MB heap, with about 450 MB live. Exporting such a genome is still slow: 100 s for 165 Mb, as each bin is looked for among the thousands in its pool.
