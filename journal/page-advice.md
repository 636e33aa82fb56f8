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

## The choice

A narrow track's sections, up to 1.5 GB, are read without advice once a range has had 500 look-ups with no idle minute between them. Before that, reading the whole range would cost more than its faults, and a track that is seldom asked for must not push others out. Everything else keeps the advice.

The repeated reads gained too little to put a second path into every reader. The rule was not measured on a running cluster that is short of memory.
