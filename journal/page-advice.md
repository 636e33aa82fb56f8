# `MADV_RANDOM` with files larger than memory

## The problem

Queries map files with `MADV_RANDOM`, because a fault otherwise reads up to 8 MB around its page. Since Linux 6.4 that advice also keeps a page from counting as recently used. A node's promoter sections are about 1 GB that nearly every census reads, in a cache that loads and merges keep turning over.

## The measurement

`experiments/page-advice/AdviceBench.java` on an otherwise idle virtual machine with Linux 6.18, 16 threads and 2 GiB left for the cache. Of the reads, 90% go evenly to a file of 1 GiB. The rest go to one of 6 GiB, nine in ten of them to a sixteenth of its pages. One run of 25 s for each row; the range is that of its last three periods of 5 s.

| advice | faults for 1,000 reads | kB read for them | reads a second |
| --- | --- | --- | --- |
| random for both files | 172 to 239, still falling | 700 to 957 | 230,000 to 320,000 |
| **random for the large file only** | 48 to 85 | 218 to 367 | 690,000 to 1,200,000 |
| the same, and one read in 16 repeated through a mapping without advice | 50 to 58 | 208 to 268 | 1,070,000 to 1,270,000 |
| none | 181 to 303 | 730,000 to 1,720,000 | 2,000 to 3,000 |

An ideal cache would have about 10 faults. Dropping the advice everywhere is a hundred times worse than keeping it. The first row had not settled, so it may overstate the gain.

## The first choice

A narrow track's sections, up to 1.5 GB, were read without advice once a range had had 500 look-ups with no idle minute between them. Before that, reading the whole range would cost more than its faults, and a track that is seldom asked for must not push others out. Everything else keeps the advice.

The repeated reads gained too little to put a second path into every reader. The rule was not measured on a running cluster that is short of memory.

## Keeping files warm

At 3 Gb a seek's first touch of its buckets was a quarter of all CPU. We counted what one random 24-mer with 2 mismatches reads, on a sixteenth of a random array of each size, scaled up:

| section at full size | million entries | lines | pages | ranges | µs if cached, on a crowded machine |
| --- | --- | --- | --- | --- | --- |
| genes, `plain` | 600 | 4,000 | 996 | 15 | 320 to 410 |
| genes, `variant` | 200 | 712 | 252 | 8 | 100 to 170 |
| promoters, `plain` | 32 | 578 | 247 | 2 | 60 to 135 |

So the seek is cheap, and its faults are not. The first choice had assumed that a busy gateway keeps the promoters' pages in use. But 1,000 censuses a second over 400 gateways touch a page of sieves every 100 s, and a page of pointers every few hours. Loads push those out, and each then comes back with 8 MB around it. The machines' kernel also dropped any page that had lain unused for a minute.

| option | verdict |
| --- | --- |
| the bucket table in the sieves' pages | a third fewer pages, but the table is small, and its pages are the ones that stay cached anyway |
| seeds priced by their pages | at most a third fewer, by estimate; not built |
| fewer ranges asked | the seeds' prefixes are unrelated, so we left that to placement; but see [below](#on-400-machines) |
| **a thread that loads and touches what queries read** | chosen |

Every query now reads with the advice. Shards count about how many pages they read of each file, and `WarmFiles` keeps those with the most reads for their size, within 85% of the node's cache. A run of suffixes counts as two parts, since two fifths of it take nearly all the reads. The thread loads 120 kB at a time, through the mapping without advice, and does so again every 12 s. Larger steps would read ahead, and a thread that waits for a page holds up the collector.

`experiments/page-advice/cold.py` drops a running node's files from the cache, and asks at a low rate. With 1,000 genomes of 20 Mb, for each 5 s:

| | major faults a census | median wait, ms |
| --- | --- | --- |
| without, at 5 a second | 168, 107, 88, 74, 54, 50 | 24, 16, 15, 18, 12, 11 |
| rounds of 10 s, at 5 a second | 132, 4.8, 4.0, 0, 0, 0 | 22, 7.0, 6.4, 6.1, 5.4, 4.6 |
| **rounds of 2 s, at 2 a second** | 80, 0, 0, 0 | 6.9, 5.2, 4.4, 4.2 |

Touching took 8 to 12 ms for each 200 MB, so 2 GB cost under 1% of a core.

The first rule kept a file only where its faults would have cost more CPU than loading it. By arithmetic that left out the promoters' pointers at full size, of which a repeat reads some hundreds of pages, and repeats set the p99. The rule is now eight times as generous. Nodes on loopback declare no cache, and keep nothing warm. The gain on a node that is short of memory was not measured by itself.

## On 400 machines

The full size corrected two guesses.

**The kept files did not always fit.** On a node that only served queries, the thread took 1% of the core. On one that also staged uploads, it and the kernel's reclaim took 19%: the template and the heap had taken the room, and each round read back what had just been pushed out. A round now samples one page of each step before it touches it. What has gone comes off the room, down to a quarter of the cache, and the room grows back by 3 MB a second. The least read parts go first. That was not timed by itself.

**A seek in genes asked 40 to 53 ranges, not 23.** The genes' sections had 56 and 73 ranges, and the `variant` one four times the entries that we had assumed. Four seeds began with only two exact bases, and so spanned a sixteenth of the section each. The planner had priced a spanned range at 5 µs, where it is a call. In a section of over 16 ranges it is now priced as one:

| a random array of 980 million entries, in 43 ranges | ranges asked | chance candidates | µs if cached |
| --- | --- | --- | --- |
| before | 20.1 | 0.9 | 510 to 530 |
| **a range costs a call** | 14.5 | 1.5 | 500 to 770 |
| five calls | 13.9 | 60 | 1,020 to 1,340 |

The `variant` section's 24 seeds asked 18.5 of 39 ranges either way. Sixteen and 24 seeds are the least that these strides allow.
