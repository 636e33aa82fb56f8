# Landmarks

## The problem

Each genome was [cut by its own anchors](why-these-bins.md). A variant that made or broke an anchor sent some 30 kb of known text to a new family. Rare variants never stop coming, so at 3,000 samples a single-copy locus lay in six families. Each copy costs dictionary text, suffix entries, a repeat's candidates, and often a call to one more node.

## Options

1. **Shorter anchors.** Done earlier; below 20 bases they are no longer unique in a human genome.
2. **Fold rare families into their main one** during a merge. A sample's directory and regions name its keys, so those would be rewritten in other ranges. Not built.
3. **One table, asked by every upload** (`d358dbc`). About eight *landmarks* a radius are looked up in a table on one node, the keeper. The first genome to bring some text decides their families. An upload sends and receives 12 bytes a landmark: by arithmetic 0.3 MB at 50 Mb and 18 MB at 3 Gb, all through one node and outside the pacing of loads. When the keeper dies, a new table begins.
4. **The same, with a copy on each node** (kept). A node asks only if it finds eight unknown landmarks in a row. For related genomes that is about once, and the next keeper usually has the same table.
5. **Store the table** with the index. It would outlast a restart of everything, but needs a file kind, backup and purge. Not built, since a second table costs little.

Any answer of a table gives a valid cut. A test cuts genomes by random answers and checks that the bins still tile them.

## Families that hold one locus

`experiments/bin-radii/FamiliesPerLocus.java` follows 13,679 single-copy 32-mers through genomes of 50 Mb, flanks included. Cells are the mean and, in brackets, the p99, from one run each. "Own anchors" is the new code with an empty table for each genome.

| samples | 64 | 200 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- |
| own anchors | 1.71 (5) | 2.16 (6) | 3.64 (12) | 6.04 (20) |
| one table | 1.10 (2) | 1.13 (2) | 1.27 (4) | |
| **copies on 100 nodes** | 1.10 (2) | 1.14 (2) | 1.27 (4) | 1.48 (6) |
| five keepers that never meet | 1.26 (3) | 1.30 (3) | 1.44 (4) | |
| fragmented, own anchors | 2.44 (6) | 3.36 (9) | 5.45 (16) | |
| **fragmented, copies on 100 nodes** | 1.14 (2) | 1.24 (3) | 1.44 (4) | |

We feared that a race on an empty cluster, or a lost table, would spoil the gain. A race does not, since the keeper takes one request at a time. Five separate tables lose a fourteenth of it at 1,000 samples. The count still grows slowly; we think that broken landmarks move the edges of bins, but did not check.

Dictionary in genomes, from `BinRadii.java`, before and after:

| radius | 64 whole, 10 Mb | 64 fragmented | six real *S. aureus* |
| --- | --- | --- | --- |
| 8 kb | 2.71, 1.96 | 3.19, 2.00 | |
| **16 kb** | 2.57, 1.87 | 3.41, 1.95 | 3.22, 2.39 |
| 32 kb | 2.65, 1.82 | 3.90, 2.00 | |

The real strains gain too, which they did not from shorter anchors. The radius now hardly matters, and stays.

## In a cluster

`experiments/bin-radii/cohort-cost.sh` starts five senders at once on an empty cluster, then runs censuses. No checked answer was wrong.

With 2,000 related genomes of 50 Mb, eight nodes on an idle 32-core machine and 1,000 censuses a second, there were three alternating runs. **Two of the old code's runs passed our time limit of 180 s** after their load, so its other figures are from one run.

| | own anchors (`59ea862`) | landmarks |
| --- | --- | --- |
| load, s | 145, 125, 124 | 100, 102, 97 |
| Mb a CPU second of the nodes | 45, 51, 53 | 56, 55, 58 |
| bins, bytes a base | 0.0185 | 0.0163 to 0.0167 |
| suffixes, bytes a base | 0.0146 | 0.0086 |
| p50 / p99 of all censuses, ms | 5.2 / 26 | 3.6 to 3.8 / 18 to 19 |
| p50 of a repeat in promoters, ms | 23 | 14 to 15 |
| p50 of a repeat in genes, ms | 32 | 21 to 23 |
| nodes' CPU a census, ms | 13.8 | 9.8, 8.3, 10.6 |

The last row was taken 20 s after the load, on nodes without the ahead-of-time cache. It includes whatever they still compiled and merged, and is several times a warm node's figure.

So the comparison was made again with 1,000 related genomes, a minute's warm-up and 500 censuses a second. The two builds ran side by side on a shared machine, each with three nodes on four cores, and swapped cores between the three runs.

| | own anchors | landmarks |
| --- | --- | --- |
| load, s | 123, 130, 136 | 117, 122, 133 |
| Mb a CPU second of the nodes | 136, 132, 126 | 144, 140, 129 |
| bins, bytes a base | 0.0190 | 0.0168 to 0.0169 |
| suffixes, bytes a base | 0.0198 | 0.0113 |
| p50 of all censuses, ms | 1.31, 1.52, 1.77 | 1.33, 1.18, 1.36 |
| p99 of all censuses, ms | 10.8, 11.3, 14.7 | 7.0, 7.0, 8.3 |
| p50 of a repeat in promoters, ms | 9.0, 9.3, 10.7 | 5.8, 6.0, 7.0 |
| p50 of a repeat in genes, ms | 14.3, 12.4, 17.7 | 6.6, 7.9, 7.8 |
| nodes' CPU a census, ms | 2.53, 2.33, 4.07 | 1.90, 1.86, 2.02 |

The next are single runs of three nodes on four cores of a shared machine, at 300 censuses a second, before and after. The old code ran twice on the unrelated cohort.

| | 1,000 fragmented | 10 unrelated |
| --- | --- | --- |
| load, s | 128, 113 | 34 and 28, 31 |
| bins, bytes a base | 0.0239, 0.0215 | 0.3458, 0.3457 |
| suffixes, bytes a base | 0.0259, 0.0126 | 2.972, 2.973 |
| p50 of all censuses, ms | 2.2, 1.5 | 1.5 and 1.3, 1.7 |
| p50 of a repeat in promoters, ms | 11.1, 5.9 | 3.0 and 2.6, 2.9 |
| nodes' CPU a census, ms | 8.2, 7.5 | 4.1 and 3.2, 2.9 |

On 25 one-core machines, option 3 stored 9,000 genomes in 7.53 GB of bins and 2.52 GB of suffixes, where there had been 8.2 and 4.2. That is one run, and other changes lie between the two.

## What it costs

- **A purge leaves a trace of a founder.** The remaining samples are tiled again but not cut again. If the purged genome was the first to bring some text, their edges and 20-bit keys there still follow its anchors. No sequence remains, but someone with the files and that genome could tell that it had been uploaded. Curing that would take a new cut of every sample and its regions. A purge does empty every node's table.
- **A cut is no longer a function of the genome.** A repeated load or replacement is recognised by its digests alone. A replacement that brings a new track, dealt into another cut of the same genome, stores the genome again. Index sizes vary by a few percent with the order of arrival.
- **Heap.** There are twice as many landmarks as there were candidates for anchors. Staging one random genome of 3 Gb took a heap of under 64 MB, and now takes 96 with its table; it fails in 80. So the genomes that a node is cutting now share a bound of 17 Gb, and eight such uploads at once ran in 448 MB. Each node that takes uploads keeps a table of up to 32 MiB.
- **A wait.** A keeper that is up but does not answer costs 10 s for each 130 Mb of text that is new to the node. A dead or paused one is passed over 4 s after it is seen to be down. With the keeper of an empty cluster paused, a small load took 13 s.
- **Keys changed.** Files keep their format, and samples stored earlier still answer and take tracks. But new genomes share no text with them.
- A table holds 3 million landmarks, which is 6 Gb at the default radius. A larger genome overflows it, and should fare about as it did with its own anchors; that was not run. Nor was a cohort of 3 Gb genomes.

## At 3 Gb, on hundreds of nodes

One 3 Gb genome leaves 1.30 million landmarks in a table that holds 3 million. The next three added 1,616, 291 and 213. At 60 Mb the table grew by 19 entries in 600 genomes, all before the fifth, so a cohort should not fill it.

But each node that takes its first upload fetches all of them, 16 MB in and out. By arithmetic, 320 nodes would keep one keeper's link busy for two minutes, each would give up after 10 s, and their genomes would be cut by their own anchors. Keepers by hash would spread that, but two first genomes could then decide neighbouring landmarks differently, and leave small bins for good.

So the nodes ask up a tree, with eight children each, and one call at a time goes up from a node. The top three form a line, since a keeper's heir used to know only what it had happened to ask. A node now sends only the landmarks of new text, where one new stretch used to send 65,536. A parent is given up on when it is silent, not when it is slow. The tree has run on 100 machines; we did not count the families that resulted.

## Satellites

A satellite has few landmarks, so most of it is loose. Its pieces used to join families by their lowest 32-mer, and to spill to another family by count. All arrays share the same few lowest 32-mers, so a deletion in one moved the pieces of every later one to other families, where their text was stored again. One chromosome hardly shows this, since a lone array's own differences are rare enough to be landmarks.

We looked because a family's dictionary is the one hard limit that grows with the samples, at 268 Mb. It was far off, but the sum was not small. Now a long loose stretch between two runs takes its family and orientation from the run before it.

| Mb of dictionary | by lowest 32-mer | by the run before |
| --- | --- | --- |
| the 23 satellites of 2.6 Mb with little else (72 Mb), 101 samples | 279 | 124 |
| the same, 401 samples | 422 | 141 |
| the same, 1,201 samples | 639, gaining 23 in 100 samples | 178, gaining 5 |
| the 5% of 3 Gb genomes around their satellites, 25 samples | 298 | 216 |
| drafts of one 130 Mb chromosome, 61 samples | 160 | 162 |

Staging those 72 Mb also took half the time, since no piece is searched for its lowest 32-mer. The machine was crowded. The real sets are cut as before.

The first try treated a stretch at a contig's end the same way. A draft's contigs end anywhere, and its dictionaries grew to 167 Mb, so those still go by content. Landmarks of longer words, which would be unique in an array, were ruled out on paper: rare variants would break one in fifty, and each would store a piece again.
