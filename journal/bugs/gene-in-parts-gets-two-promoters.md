# A gene in several rows gets a promoter for each

**State:** fixed
**Test:** `MisreadRegionsTest.geneInPartsHasOnePromoter`, `MisreadRegionsTest.partsTooFarApartToJoinAreRefused`

## Who found it

An independent model-run tester of input files.

## How it showed

Two GFF3 rows with one ID gave two promoters, one of them within the gene.

## Cause

Promoters were made row by row. A repeated ID was looked for only among exons and the like.

## Fix

Genes wait in `GeneParts`, by contig and ID, and only the first part gets a promoter: the lowest `part=`, or else the one furthest upstream. Unnumbered parts on both strands, or more than half a circular contig apart, are refused.

## Tries and wrong guesses

- Keeping only the first row seen needs no memory, but in a sorted file a minus-strand gene starts in its last row.
- Keeping all genes to the file's end is unbounded on a node: a shared pangenome GFF has millions. So 16 MiB wait, and a part that comes later is refused.
- **What is left:** IDs are remembered for at least 262,144 genes. Two rows of one gene with more genes than that between them still get two promoters. The older check of exons stopped for good at that number, and now goes on.

## Before and after

The script exits with 1 at `bdbe2ca` by its finder's runs, and with 0 with the fix. The test's cases were run against `bdbe2ca`, and fail there.
