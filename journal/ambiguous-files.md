# Files that were misread in silence

## Problem

Thirty-six small files from public bug reports and the formats' specifications were run through 0.1.0. About two thirds loaded with exit code 0 and a wrong value: a score in the name, a gene list without its non-coding genes, a tumour's variants in the normal sample. The rest were refused for a false cause, or with no way round.

Nearly all had one root. Each line was judged alone, by the most lenient rule that could read it, so nothing ever contradicted a guess.

## BED: the layout belongs to the file

| option | why not, or why |
| --- | --- |
| Guess for each line, as before | `p1⇥7` and `⇥9` are then both valid, and the 9 becomes a name |
| Let the first row decide | `n1 5 +` after a tab is a valid name until the second row turns out to use spaces |
| Read the file twice | an upload is a stream, and may be gigabytes |
| **Let the first 200 rows decide, and hold the rest to that** | bounded memory, and a later contradiction is a row of another width, which is refused |

Equal width is what catches cut rows and rows joined by `cat`. It cannot be absolute: IDR gives some peaks 12 columns and others 10. Rows may differ only if both have ten columns or more and all past the sixth are numbers, which a joined row never has.

A strand of `1` and `-1` could be read. But `bedtools intersect -c` puts a count in the same column, and a file of plus-strand genes looks just like one of ones. So it is refused, and `format=bed5` is the way round. The same goes for four columns that end in fractions.

A 1-based table cannot be told from its rows. Only a header shows it: by a name that one tool is known to write, or by a `length` or `width` column that counts both ends.

## VCF: whose variant

Loading all sites was documented, and wrong for anyone who joins a sample with "its" variants. The sample's name did not reach the node with an upload, so errors also gave the FASTA's name for it; one parameter mends both. A record without `GT`, as somatic callers write, is refused rather than taken for a call.

## Promoters

The first fix took every type that ends in `gene`, `pseudogene` too, since Ensembl's GTF calls all of them genes. The yeast test then failed against bedtools: its promoters covered 16,222 bases more than 0.1.0 had given for a file that 0.1.0 read rightly. The Sequence Ontology does not count a pseudogene as a gene either, so those stay out.

The hint `Did you mean "CDS"?` led to a promoter before every exon. Refusing `type=CDS` outright would shut out Prodigal, which writes nothing else. What is refused is a second piece of one transcript.

## BED output

BED allows whole scores up to 1000, and MACS writes more. Clamping in `export` would lose what was loaded, and not clamping in a query writes files that strict readers refuse. So `score` is clamped, and a column named `raw_score`, which `export` uses, is not.

## Check

A sheet, a motif list and a BED file were each saved again in 45 to 57 ways, as spreadsheets and editors do. None was misread; 53 of the 149 were refused, each with its line and cause.
