# Finding the ranges that a region query needs

## The problem

Bins are placed by a hash of their text, so nothing about a gene's name or coordinates says where it is. "Peaks within 5 kb of this gene" asked every bin range, and each read all its blocks' names to rule them out. That is one call for each node of the cluster, for an answer that lies in two or three families. A window was narrowed only for up to 64 samples, through their directories.

## Options

Only the last was built.

1. **A Bloom filter of names in each file.** It makes each range's work small, but every range is still called.
2. **Names in each sample's directory.** Directories are spread over all ranges, so a question about all samples again asks them all.
3. **One set of (name, family) for the cohort**, as a new kind of file. It is the smallest, but it does not know whose names it has. A purge would have to rebuild it across ranges, since a variant's id tells a genotype.
4. **Each sample's (name, family) entries, stored as further lists of its track**, under one of 256 keys that comes from the name's hash.

The fourth needs no new file, call or protocol. Staging, building, splitting, merging, replacing, purging and backing up all treat the lists as regions. An entry is the *name* of an empty region, so a block's pool keeps it once for all samples that agree, and a look-up reads only pools. It may therefore give a family that only another sample needs, which costs a little time and changes no answer.

A tile of 131 kb of a chrom is hashed like a name, which narrows a window for any number of samples. A gateway asks labels or directories, whichever takes fewer look-ups.

## What it gains and costs

Three nodes with six bin ranges, 64 genomes of 50 Mb, shared machine. CPU is the nodes', in the last three of four rounds of 2.5 s.

| | ranges scanned before | after | CPU before, ms | after |
| --- | --- | --- | --- | --- |
| peaks within 5 kb of one gene | 6 | 2 | 12 to 14 | 6 to 8 |
| peaks in a 50 kb window | 6 | 4 | 15 to 16 | 6 to 8 |

The look-up adds a round trip to one range for each label. The ranges scanned no longer grow with the cluster, but that was not measured on a large one.

Bytes were guessed wrong. We expected 20 kB a sample. At 200 genomes, region files grew from 141 to 229 kB a sample, which is 0.0018 bytes a base; that includes the [nearest regions' names](halo.md), wider headers and checksums, which were not measured apart. The guess assumed that samples share their names. A peak caller numbers each sample's peaks afresh, as `synth` does, so those entries share nothing. Staging a sample's 5,500 regions took 27 ms against 16, and building 17 as before.

For the same reason, a track with over 131,072 regions in a sample has no labels for names. Its lists would each fill a block, and by our estimate triple a track of variants. A search for a variant's id thus still asks every range.

That limit went when [each entry was stored once](region-bytes.md#labels).
