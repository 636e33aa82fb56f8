# Batches of motifs, and checks in the seek

## The problem

Listing the hits of 10,000 single-copy motifs in 64 samples of 50 Mb took 100 µs of CPU a motif, against a target of 36. Nobody had profiled it from end to end. At the same time the seek had to begin checking every stored byte that it depends on, and it reads some 500 scattered cache lines a motif.

All figures here are from three cores of a shared and overloaded machine. The same loop ran at one of two speeds, 1.5 times apart, probably as the core's other thread was busy or not. Differences under 10% could not be seen.

| µs a motif, three nodes, by async-profiler | `2ddbe88` | `aa3a808` |
| --- | --- | --- |
| the seek, with its patterns | 33.5 | 27.9 |
| finding the carriers, and packing rows | 13.0 | 10.6 |
| network threads | 7.4 | 5.5 |
| unpacking rows and writing TSV | 6.5 | 5.8 |
| compilers and collectors | 5.8 | 4.5 |
| planning and routing | 2.7 | 2.5 |
| all of the nodes | 77.9 | 63.4 |

The client adds about 6. The machine was busier for the second profile, so it understates the gain. Run alternately on the same batches, six passes of 90,000 motifs each, the old build took 97 µs (90 to 128) and the new one 61 (53 to 72), client included, with equal answers. The old build made no checks, and the new one also has cheaper rows.

We had suspected the SQL parser and the roll call. Neither shows in the profile, whose smallest entries are 0.7 µs. Making patterns again in each round was about 2.

## Checks that a seek can afford

The file's own checksums cover 256 bytes each and lie in a table at its end: four more cache misses and 45 ns for one line. So every line of a run carries a 32-bit hash of its other 60 bytes and its place. Our first hash, a sum of rotated products, missed one pair of flipped bits in 13,000. With the products' high halves it missed none of 392 million.

To pay for that, the seek had to read less. It used to compare a word of eight bytes for each entry, though a few bases are enough to reject nearly all.

| Layout, 26 million entries, 2,048 motifs at a time | lines of entries a motif | µs a motif |
| --- | --- | --- |
| words of 8 bytes, unchecked | | 22 to 35 |
| one sieve of 32 bits: 8 bases on either side | 407 | 49 to 63 |
| two sieves of 16 bits, in columns of their own, pointers under the file's checksums | 299 | 34 to 43 |
| the same, with pointers in hashed lines too (`8d9b2cc`) | 299 | 23 to 38 |

We had estimated 6 µs for the first sieve, by counting cache misses. That was wrong: half the time is arithmetic, at a few instructions a nanosecond. Two columns work because a seed needs only one. A seed with later parts has bases on its right, and the last seed has them on its left. Thirty sieves then fit in a line, and four are compared in one word.

An entry grew from 10.2 to 11.0 bytes, and four unrelated genomes from 3.12 to 3.26 bytes a base. Tables with 6 and with 24 entries a bucket were equally fast, so buckets were made a little larger.

Repeats suffered most, since half the entries that pass both sieves are another seed's to report. Checked row by row, a candidate took 170 ns against about 110 unchecked, both at the slow speed. Decoded a line at a time, with no branch on whose entry it is, it takes 88 against 75 to 80, at the fast one.

## Sharing reads

A motif reads 192 stretches of buckets, and no choice of seeds avoids that at stride 4: in each phase some seed must try every single change of seven bases. But 10,000 motifs make 1.9 million reads of a table and a column that have 1.1 million lines. So where a stretch of keys has enough look-ups, a *sweep* copies and checks its lines in order, and tries each read on the copy first. Only 28 reads a motif go on to the file. The choice is by cost, stretch by stretch, and a single motif never sweeps.

A sweep costs the same however many motifs share it: 5 µs each for 2,048, and 2 for 8,192. Candidates had 12 bits for the pattern, so requests had to stay small.

| Motifs in a request | µs a motif, end to end |
| --- | --- |
| 2,048 | 75 to 88 |
| 5,000 | 70 to 77 |
| 10,000 | 55 to 75 |

Three bits were taken from the family key, which now has 20. By arithmetic, 9% of a human genome's 94,000 families then share their key with another, where 1% did. They share a dictionary and stay correct; what it costs in bytes was not measured. The offset was left alone, since its limit refuses loads. We also considered sending a pattern's number modulo 4,096 and trying each one that fits, which puts cache misses on every candidate.

A request is cut back to 2,048 motifs if its estimated cost is over a second, which bounds its look-ups.

A loop of its own for a bucket's neighbours gained nothing (21 µs against 21), and was dropped. Refitting the seeds' costs chose the same seeds as before.

## A large array

| One motif alone | entries | runs in a range | reads | lines | µs |
| --- | --- | --- | --- | --- | --- |
| 115 Mb | 26 million | 1 | 192 | 299 | 35 to 53 |
| 1,350 Mb | 276 million | 3 | 739 | 1,111 | 195 to 275 |

For each run, eleven times the entries cost 1.3 times the reads. The rest is the number of runs, which merges bring down once loads stop, and cache misses that a small array is spared. In batches of 8,192 a motif took 80 to 120 µs there, with 19 candidates.

## The method changed too

`bench peers` used to repeat one batch for warm-up and measurement, and to check each answer as strings, whose collection counted as the client's time. It now measures batches that were never asked, and hashes the bytes as they arrive. The comparison above used the new way for both builds, so none of its gain is a change of method. We did not run the two methods against each other.

Warm-up matters more than either. Fresh nodes on three cores took 218 µs a motif over their first nine batches, 85 over the next nine, and 63 over the third. `bench peers --seconds 15` gave 71 µs there, and bowtie, on one sample scaled to 64, 11,600. Three idle nodes also used 0.17 of a core just after the batches, which is 4 µs a motif at this pace.

Columba is in neither Debian nor conda-forge, so it has still not been run beside us.

## What was missed

The target is not met on this machine. The seek is two fifths of the time, and has no hot spot: 7 µs in the sweep's comparisons, 3 in whole lines, 2.5 in setting up look-ups, 2.3 in the sweep's copy.

Next to try: the vector API once it leaves incubation, since a line of sieves is one instruction's work; and entries without their far bases, which would let stride 3 fit the size target. In the first experiments that stride took 16 µs where stride 4 took 28.
