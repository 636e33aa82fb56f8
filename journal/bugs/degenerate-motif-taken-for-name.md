# A degenerate motif is taken for a name, and other lists are misread

**State:** fixed

**Test:** `MisreadTablesTest.unclearMotifListIsRefused`, `MisreadTablesTest.motifListGivesTheLettersThatItMeans`

An independent model-run tester of the clients gave a pair of 16S primers without a header, and only the second was searched. `WGATAR<TAB>GATA` searched `GATA`. Under `name,sequence,target` the guide in `target` was passed over, and the header `ID,BC` was searched as a motif.

**Cause.** This is the third guard that told a motif by plain bases alone; [the fix of the other two](motif-list-drops-degenerate-row.md) missed it. And a column called `sequence` was trusted over any with an unknown title, though the manual said otherwise.

**Fix.** Without a header, a name of IUPAC letters is refused if it has more than five, or more than its motif. Only `motif` outranks an unknown column of letters. A first word of up to three capitals that are not all bases, above far longer motifs, is refused.

**A rule that was too wide.** Refusing every name of IUPAC letters would refuse GATA, KRAS and MYC.

**The first fix was too wide all the same.** An independent model-run tester of the fixes found lists that 0.2.0 read and that were now refused: a first motif `CG`, the name `sgKRAS` or `mutant`, and a column that says `human`. It also read the second column under any header that began with `id`, and so searched KRAS under `id,gene`. That reading is gone: `ID,BC` is refused like `BC`. A short word with small letters is now taken for a word, and plain bases for a motif.
