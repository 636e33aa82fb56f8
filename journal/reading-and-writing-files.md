# Reading and writing files

Times are CPU time on a shared 32-core machine.

## Own parsers, a library's gzip

htsjdk holds a whole contig in memory, has 32-bit positions, and accepts junk that we must refuse, so
the parsers are ours. Inflation is Commons Compress, because it reports each member's header and
trailer. That is how a bgzip file cut between blocks is caught: it is valid gzip, and only its missing
empty last block tells. A test cuts one at every byte.

The FASTA reader checks letters by table and closes the gaps between lines in its own buffer, so its
consumer gets 64 KB at a time and not 60 bytes. It reads 1,180 Mb a CPU second from memory. That is 5% of
a load's budget at 64 Mb a second, so nothing faster was tried.

## What went wrong

- `track` lines were first recognised as "the word, then something that is not a digit". That silently
  skipped every GFF3 row of a contig named `track`. Now a `key=` must follow.
- Rewriting sample files as spreadsheets and R save them showed a silent misread: a score of `12,5`
  loaded as no score. It is refused now. Quoted BED cells were refused, and are read now.
- Motif lists had a small parser of their own, which refused 8 ordinary spreadsheet forms of 45. They now
  go through the sheet's CSV reader.
- Seeded mutation of each format, 560,000 inputs in one long run, found no crash and no misread.

## One FASTA, many samples

Letting each sample skip the others' records reads the file once per sample. Seeking works for plain
and bgzip files but not for gzip, and would be three code paths. So the sheet reader makes one pass,
which also checks the file with its true line numbers, and spools the parts to one unlinked temporary
file. A shared region file is spooled in the same way. The price is temporary disk for the uncompressed
text, which is real for human pangenomes; those are better loaded from one file a haplotype.

## A feature over a circular origin

It is stored as two regions. Any other form would put a special case in every interval test. The price:
`count(*)` is one more than the file's rows, and a hit cannot lie across the origin.

## TSV speed

The aim was 30 ns a row. Coded text is escaped once for each distinct value, and eight digits are made
at once in a word. A row of sample, chrom, start, end, strand and mismatches takes 46 to 74 ns (best of 25
in each of five runs, at a load average near 90). The guess was that `arraycopy` of a few bytes was the
cost, so a version packed each text with its separator into whole words. It took 40 to 61 ns in
alternating runs, within the noise, and was dropped.

A second round took rows of sample, motif, strand, chrom and start, one or two runs each on the same busy machine:

| Way | ns a row |
| --- | --- |
| cell by cell, with `arraycopy` | 71 |
| cell by cell, in whole words | 58 |
| columns laid out at a fixed width, then closed up | 36 to 42 |
| the same, gathering each cell's array first | 46 to 54 |
| **the same, from one flat array for each table of texts** | 34 to 36 |

Cell by cell, each write's address waits for a chain of reads. We suspect, but did not show, that this
machine lets no later read pass such a write. Gathering arrays lost by the cost of storing references.
A table now keeps its escaped texts, so sample names are escaped once for each version and not for each answer.

One run of the other formats in the first round: CSV 51 ns, Arrow 62, BED 263, JSON 318.

## Arrow that fails half way

An Arrow stream cut between messages reads as complete. The file format has a footer, but stream
readers cannot open it. So on failure we write the first bytes of a message that never comes, which makes a
reader raise an error.
