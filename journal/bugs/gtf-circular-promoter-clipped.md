# A promoter on a GTF's circular contig is clipped in silence

**State:** fixed

**Test:** `MisreadRegionsTest.gtfWrapsAPromoterOverACircularContig`

An independent model-run tester of the clients found it on real nodes. The same rows gave a promoter in two parts as GFF3, and only the part after the origin as GTF.

**Cause.** `Is_circular` was noted for both formats, but only rows of a GFF3 waited to learn of it.

**Fix.** Both wait. That changes the order in which a GTF's rows are stored, but a track's digest does not depend on it, so other GTF files are still known again.

The test failed before the fix.
