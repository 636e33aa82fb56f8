# The stricter readers lost promoters, and refused files that 0.2.0 read

**State:** fixed
**Test:** `MisreadRegionsTest.geneInPartsHasOnePromoter`, `.vcfVersionDecidesBetweenEndAndLength`, `.dashOrInsertedContigIsAnIndel` and `.fileReadsAsItsCleanForm`; `MisreadTablesTest.motifListGivesTheLettersThatItMeans` and `.onlyColumnMayHaveSpacesInItsName`

## Who found it

An independent model-run tester of the fixes, who read the same files with 0.2.0 and with the new readers. No release had this bug.

## How it showed

- Genes with `ID=.`, or with one ID and different names, got one promoter between them.
- In VCF 4.2, a `<DEL>` beside a longer `<DUP>` took the duplication's END.
- These were refused: the ALT `C<ctg1>`; a BED header with `fromPos` and `toPos`, or with numbers for samples' names; the motif list `id,sgRNA,gene` when the gene was KRAS; and a list of one column headed `Target Sequence`.

## Cause

Each fix was written from the file that showed its bug, and took in more than that kind. "One ID is one gene" did not ask whether the ID was missing. "END belongs to the longest deletion" forgot other kinds of allele. KRAS is spelled with IUPAC letters.

## Fix

- A missing ID joins nothing. Rows with different names are different genes, unless they have `part=`.
- Of several alleles that span bases, each ends at the earlier of END and its own length. Before 4.4 a change in length is never less than the span, so a shorter one shows that END is another allele's.
- A line of names is a GFF row only if it also has a strand. Two names that differ only by "from" and "to" are a start and an end.
- A column is no rival of the letters if it is headed like genes, or if its words have at most 8 letters and half the motifs' length.

## Tries and wrong guesses

- Keying genes by ID and name alone would part a gene of which only the first row has a `Name`.
- Taking any name that holds "to" for an end, as 0.2.0 did, is what made a comment such as "converted from tool output" a header.

## Before and after

Thirteen of the new cases failed without the fix. The tester's script was lost with its machine, so the cases were written again from its report.

A second such tester then lost a promoter where one gene's `Name` was also the shared ID, or the first row had none. The fix had compared the region's name, which falls back to the ID. It now compares the names that the rows give, and a gene remembers the first.

One check of that tester's script still fails, on purpose. It wants a promoter of its own for a row that has the shared ID and no `Name`. GFF3 says that such a row is part of the same feature, so it joins the first named gene.

A third tester's leads, both shown against 0.2.0: genes with one ID that differed only in `locus_tag` or `gene_id` got one promoter, and a BED whose column 6 was `1.0` in its first 200 rows was refused as strands of another spelling. Each of the three labels now parts genes. `1.0` counts as a strand only beside `-1.0` or the like, and any other value in the column ends that suspicion. Six new cases of `geneInPartsHasOnePromoter` and `measureInColumnSixIsKept` failed without this. That tester's lead of `pos` and `neg` was already refused; `positive` and `negative` may be labels, and stay an attribute.
