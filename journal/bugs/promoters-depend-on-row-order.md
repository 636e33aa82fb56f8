# A gene gets a second promoter, depending on the order of the rows

**State:** fixed

**Test:** `MisreadRegionsTest.genesThatShareAnIdHaveOnePromoterEachInAnyOrder`

An independent model-run tester of the fixes found it in our change that tells genes of one `ID` apart by `locus_tag`. If the second gene's rows did not all have the same labels, it got two promoters in some orders.

**Cause.** Such a gene was filed under the first label in which it differed from the one before, and another of its rows looked under another.

**Fix.** It can be found by each of its labels. The test tries all orders, and failed before.

**A way not taken.** Comparing a row with every gene of its `ID` is simpler, but takes quadratic time on a file that gives all genes one.

**Still so with four rows.** A second tester of the fixes tried all orders of 149 sets of rows, and 15 differed. Two rows with no label in common began two genes, and a later row with both labels joined only one. Each patch of the look-up had left another order, so the order itself is now taken away: `PartsById` gathers the rows of an ID that lie within 4 MiB, and passes them on with the most labels first. `promotersOfOneIdNeverDependOnTheOrderOfItsRows` failed before. Promoters of one ID no longer come out in the file's order, which nothing relies on, so an older test now compares them sorted.
