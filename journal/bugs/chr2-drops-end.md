# A `CHR2` that names no other contig shrinks a structural variant to one base

**State:** fixed

**Test:** `MisreadRegionsTest.endIsIgnoredOnlyBesideAnotherContig`

An independent model-run tester of the clients loaded a 5 kb `<DEL>` with `CHR2=.`, and one with `CHR2=1` after CHROM had been renamed to `chr1`. Each became one base long, in silence.

**Cause.** END belongs to the other contig if `CHR2` names one, and the reader compared the two texts.

**Fix.** A missing value names none, and aliases apply to both names. For a deletion, duplication, inversion or CNV, the other contig must also be one that the sample has.

**A smaller rule that was dropped.** Ignoring a leading `chr` mends `1`, but not an accession such as `NC_000001.11`, which renaming leaves just as often.
