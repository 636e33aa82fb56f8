# Checks on read

A stored file was verified whole at its first use and then read through a mapping, with a `stat` of each file before every reply. The system drops pages and reads them again, so a bit that flipped on the disk, with the file's time unchanged, was served until the scrub came by, which at 4 MB/s takes days on a full disk. Reading the code found this. The harness could not, since its damage changed the time.

Now every 256 bytes of a body have a CRC-32C, and a request checks what it reads.

## The size of a block, and how it is checked

`experiments/block-checksums` makes random reads of a mapped file of 1 GiB, each depending on the last. Figures are nanoseconds a read, the median of three runs on a shared AMD EPYC. Runs differed by up to 70%.

| way | block | file grows | 64 B in cache | 4 kB in cache | 64 B from memory | 4 kB from memory |
| --- | --- | --- | --- | --- | --- | --- |
| no check | | | 7 | 69 | 625 | 1,468 |
| CRC-32C of a bulk copy | 128 | 3.1% | 51 | 800 | 674 | 2,337 |
| the same | 256 | 1.6% | 60 | 659 | 709 | 2,155 |
| the same | 512 | 0.8% | 48 | 381 | 731 | 2,310 |
| the same | 4,096 | 0.1% | 186 | 372 | 1,281 | 2,019 |
| CRC-32C of the mapping | 256 | 1.6% | 97 | 435 | 656 | 1,760 |
| multiply and rotate, in Java | 256 | 1.6% | 46 | 324 | 765 | 2,224 |
| **CRC-32C of a copy made word by word** | 256 | 1.6% | 47 | 381 | 648 | 2,320 |

- A page-sized block doubles a small read from memory. From 512 bytes down, the check hides in the miss.
- This measurement cannot tell 256 from 512. Queries overlap their misses and are then bound by the lines that they fetch, so the smallest block under 2% was taken. That reason was not measured.
- The JDK's CRC takes a mapping only as a new `ByteBuffer`. Its loop is also outside the code in which the JVM turns a failed page into an error, so a file cut short is expected to end the process there. A copy fails with an `InternalError`, which `SilentDamageTest` holds.
- The hash in Java is no faster than the word copy, and lacks a CRC's guarantee for few flipped bits.
- The bulk copy came first. Profiles of a repeat census showed it costing more than the CRC itself.

Checksums lie in a table after the body, so that offsets stay plain. Each is combined with its block's number, so a write that lands in the wrong place fails too.

Pages that are wanted together now share one CRC, which saves little: [excerpts](excerpts.md#the-wrong-guess-that-it-waited-for-memory).

Suffix runs are the exception. A seek reads hundreds of scattered cache lines, so each line carries its own hash of 32 bits. The first such hash multiplied each word and rotated the sum. It caught every single flip, but missed 29,681 of 392 million pairs of flips in a line, because a product's top bits depend on little. Mixing in the product's high half missed none.

## What was not built

| option | why not |
| --- | --- |
| remember which blocks have passed | A page can be dropped and read again at any time, and a program is not told. |
| read through a cache of our own | It would compete with the page cache, within a heap of 1 GiB. |
| ask for a file system with checksums | A promise cannot rest on advice. |

## Between the check and the use

A check comes before the use, so that no damaged size or offset is ever followed. That leaves a gap. A page that was just touched is not dropped within microseconds, but four paths have gaps of seconds or minutes, and each checks again afterwards:

| path | second check |
| --- | --- |
| a merge, split or purge | all its inputs, before the output is named in the catalog |
| slices of uploads, which wait for their builder | a CRC taken when they passed, compared after use |
| temporary files of builds and joins | a running CRC, when read and when closed |
| a listing whose client stalls | the files' times before each later batch, and all their bytes after a wait of a second |

A whole check of a range's files after each load was rejected: a load of one sample would cost as much as the range. Copies and backups need nothing more, since the receiver compares the SHA-256 with the name. The sender checks too, because only it can have its file replaced.

The `stat` before each reply is gone. It caught only what the checks now catch, but for a write that lands within that gap.

## The test

A single flipped bit seldom lands where a query reads, so random flips under SQL would pass on a broken reader. `SilentDamageTest` records the requests that some queries send to a shard, and replays each with one block of one file damaged, mostly in every byte. It failed within 60 ms on the suffix reader that had no checks yet.

The harness's `FLIP_BITS` does the same to real nodes. Its first form damaged 12 files at a time, and 29 faults of it and `DAMAGE_FILES` showed only 39 damaged files in the logs: most files on a busy node await clean-up. With 300 at a time, a build whose block check was switched off gave 80 wrong answers of 3,538 in three faults. The real build gave none of 8,566 in six, and no query failed.
