# A degenerate motif is taken for a name, and other lists are misread

**State:** fixed

**Test:** `MisreadTablesTest.unclearMotifListIsRefused`, `MisreadTablesTest.motifListGivesTheLettersThatItMeans`

An independent model-run tester of the clients gave a pair of 16S primers without a header, and only the second was searched. `WGATAR<TAB>GATA` searched `GATA`. Under `name,sequence,target` the guide in `target` was passed over, and the header `ID,BC` was searched as a motif.

**Cause.** This is the third guard that told a motif by plain bases alone; [the fix of the other two](motif-list-drops-degenerate-row.md) missed it. And a column called `sequence` was trusted over any with an unknown title, though the manual said otherwise.

**Fix.** Without a header, a name of IUPAC letters is refused if it has more than five, or more than its motif. Only `motif` outranks an unknown column of letters. Two columns of which the first is headed `name` or `id` have a header. A first word of up to three capitals above far longer motifs is refused.

**A rule that was too wide.** Refusing every name of IUPAC letters would refuse GATA, KRAS and MYC.
