# A BioMart table loads with every start one base too high

**State:** fixed

**Test:** `MisreadRegionsTest.unclearFileIsRefused`

An independent model-run tester of the clients loaded a table from Ensembl's BioMart page, under `Chromosome/scaffold name`, `Gene start (bp)` and `Gene end (bp)`. It counts from 1, and loaded as BED. 0.2.0 refused it. GATK's `.seg` loaded so in both.

**Cause.** A header's names may now hold spaces, and the list of names that show a 1-based table did not have these.

**Fix.** It has them, also as R's `read.delim` and biomaRt spell them. The six new cases failed before.

**A lead that is no bug.** A file without a header and with `+` and `-` in column 4 is valid BED4, and those are its names, as in 0.2.0. Nothing is lost, and `promoters` refuses it for want of strands. It still loads.

**A regression.** An independent model-run tester of this fix joined a true BED with BioMart's columns, and it was refused with the advice to subtract 1. BioMart's titles now count only in the first two columns, and not beside `chromStart`. Both cases of `MisreadRegionsTest.titleOfBioMartSpeaksOnlyForThePositions` failed before.
