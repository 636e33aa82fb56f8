# What the new index made slower

Short motifs, batches, listings and region joins all cost more than in 0.1.0, and cohorts of 200 samples took 1.8 times the bytes. None of it had been profiled. Unless stated, figures are CPU time of all nodes on a machine with a load of 25 to 100, by `experiments/sections/searches.py`, with the builds running at the same time and giving the same answers. Differences under a fifth mean little. [Performance](../docs/performance.md) has the runs on a quiet machine.

## Turning deep at 100 samples was too early

We had compared a deep index only with the release. The fair rival is the new index kept shallow, which has the edits but not the extra mismatch.

| 1,000 genomes of 20 Mb, one node | 0.1.0 | deep | shallow |
| --- | --- | --- | --- |
| one copy, MB | 557 | 548 | **347** |
| a 6-mer, ms | 80 | 105 | **52** |
| an 8-mer | 8.3 | 12 | **5.5** |
| a 10-mer | 1.7 | 4.4 | **0.9** |
| a 12-mer, 1 mismatch | 2.2 | 4.7 | **1.5** |
| a 24-mer, 2 mismatches | 0.53 | 0.38 | **0.22** |
| an Alu-like one: anywhere, in genes, in promoters | 35, 21, 11 | 24, 18, 1.7 | **18, 15, 1.5** |
| a guide, 4 mismatches | 187 | **33** | 163 |
| the same with `NGG`; 20 such | 8.2; 112 | **4.1; 47** | 7.5; 125 |

Shallow wins everything but guides, whose seeds fit stride 2 better, and there it is level with the release. So guides had not become slower in a deep cohort, as we had feared.

A cohort now turns deep when its samples have 1,000 times the dictionaries' bases, which is about 1,200 genomes of 50 Mb. Text of over 256 Mb still turns at 100, since its repeats have too many candidates for a gateway. With that alone, 200 genomes of 50 Mb went from 921 to 383 MB, and fragmented ones from 1,066 to 441. The true break-even lies above 1,000, and was not looked for. A cohort of 5 Mb genomes may now never turn, since its dictionary grows too fast.

## Short motifs in a deep cohort

An exact 10-mer spent over two fifths of its time opening families for near misses, at about 2 µs each: they are too sparse to share a family. The [bitmap of edited bases](sections.md#near-misses) was kept for denser motifs, since making it reads every edit.

| the deep cohort above, ms | 0.1.0 | before | then 1 and 2 | then 3 and 4 |
| --- | --- | --- | --- | --- |
| a 6-mer | 70 to 80 | 105 | 98 | 67 |
| an 8-mer | 8.0 to 8.5 | 12 | 11 | 9.3 |
| an 8-mer, 1 mismatch | 130 | 114 | 119 | 87 |
| a 10-mer | 1.2 to 1.7 | 4.4 | 2.3 | 1.9 |
| a 10-mer, 1 mismatch | 14 to 15 | 17 | 17 | 16 |
| a 12-mer | 0.5 to 0.7 | 1.7 | 0.8 | 1.1 |
| a 12-mer, 1 mismatch | 1.8 to 2.3 | 4.7 | 4.1 | 4.3 |
| a 16-mer, 2 mismatches | 1.2 to 1.4 | 2.3 | 1.5 | 1.8 |

1. **Sparse counts use the bitmap too,** once they have together found as many by chance as one dense seek does. So a lone 10-mer does not pay for making it. Listings keep the fixed rule, since every replica must give their rows in one order. This is the 10-mer's gain. The 12-mer and the 16-mer still go through the gateway, and their differences are noise.
2. **The bitmap knows the letter** that an edit brings, in the same memory. By arithmetic that lets through three fifths as many; it was not timed alone.
3. **It is asked 128 near misses at a time.** Its cache misses had been 15% of an 8-mer. Asking without branches, a line of entries at a time, changed nothing: a line has too few.
4. **A scan is priced with its edits.** Reading them was two thirds of a scan, and the planner counted only the text. So a 6-mer was scanned, in 102 ms, where a local seek took 71. This is the gain of the first and third rows.

A 12-mer with a mismatch still costs twice what it did. It reads 631 keys where the release read 37, and the seek is 57% of it whichever way it goes. Only entries for substitutions would end that.

On a quiet machine the release then took two to six times as long as the deep index for all of these, in three runs of each in turn: 95 to 111 ms for the 6-mer, and 4.9 to 8.1 for the 12-mer with a mismatch. We do not claim that. Its figures were well above those of the crowded machine, and we had not checked that its merges and its compiler had finished.

## Batches, listings and joins of 64 genomes

The index was not the cause. Once the compiler had finished, the two builds were close:

| three nodes, ms | 0.1.0 | new | the same in their first seconds |
| --- | --- | --- | --- |
| 10,000 motifs | 584 | 519 | 1,563 and 2,555 |
| 4.5 million repeat hits listed | 1,036 | 1,060 | |
| the gene-peak join, counted | 16.6 | 19.4 | 29 and 50 |
| the same, listed | 90 | 104 | |
| genes that overlap a peak | 29 | 28 | |
| peaks within 100 kb of a gene | 44 | 46 | |

On one thread, by `RegionRates`, the best run of eight of its nine scans was faster than the release's, and the ninth 3% slower. The [7 to 55%](region-bytes.md#what-it-costs-in-time) found earlier was mostly the crowded machine, or has gone since.

What `bench peers --seconds 5` sees is **the compiler**. Sampling the threads showed it at about 30% of the nodes during both measurements, against about 20% in the release, and the code that it has not yet reached runs slowly. Three fresh nodes spend 30 s in C2 on these two queries: a fifth on gRPC and TLS, which loopback now uses, and a fifth on regions. Every read of a mapped file inlines a deep tree of checks, and a paged column has many such reads.

Idle nodes also cost more: three took 0.19 to 0.22 of a core just after queries, and the release's 0.10. That is mostly the network threads and the compiler, and up to a tenth of a join.

| tried | result |
| --- | --- |
| not inlining `PackedColumn`'s two large readers | regions compile in 3.9 to 5.0 s, not 5.1 to 7.7; kept |
| the same for nine patterns across the index | C2 takes 15 to 25% less in all, but a warm repeat was up to 15% slower; dropped |
| counting pairs in flat passes over all regions, with no loop for each list | 44% of the scan, against 42%: there are as many passes as the longest list has regions |
| counting them four at a time, masked | 48% against 45% |

We had taken the pair counter's time for mispredicted loops. Neither cure helped.

The last quiet runs gave 0.72 of the release's CPU for motifs, where it had been 1.30; 0.99 for listing, from 1.16; and 0.89 of its rate for the join, from 0.73. Little of that can be the line above. The JVM's options had changed in between, with huge pages and more inlining of the calls, and so had the settling; the parts were not timed apart. On the crowded machine, 40 minutes earlier, one run of each had given 1.26, 1.05 and 0.64.

### Why the targets stay out of reach

- **Motifs.** The seek is 45%, and flat: its largest part, the sweep's comparisons, is 15%. Rows, TSV and sockets are 35%. So 0.7 of the release, with both fully warm, needs a seek of about half the cost, which means stride 2 and two thirds more bytes.
- **Listing.** A row is some 50 bytes of TSV. Formatting it and writing it to the socket take about 60 ns on the gateway, and the client must still read it. That leaves next to nothing of 100 ns for finding it.
- **The join.** The index alone does 33 to 50 million intervals a second, which is the target. A query of 6 to 9 ms then adds its threads, calls and SQL.

## `sequence_at`

It decoded each bin whole to cut 50 letters from it, which was two thirds of its cost. Reading just those windows took 25,000 rows from 830 to 920 ms to 310, with the compiler a quarter of that. What is left is spread over messages and maps. A sample's directory is still read from its start for each request, which at 3 Gb is an estimated 2 ms a sample.
