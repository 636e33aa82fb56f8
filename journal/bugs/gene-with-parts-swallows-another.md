# A gene in numbered parts loses its promoter to another gene of its `ID`

**State:** fixed

**Test:** `MisreadRegionsTest`, the two cases with `Name=b;part=1`

An independent model-run tester of the clients joined two annotations that both used `ID=gene1`. The second gene had `part=1` and `part=2`, and got no promoter.

**Cause.** A row with a `part` was never compared by its labels, since the parts of one gene may have names of their own.

**Fix.** That holds only if the gene is numbered too, and the row's number is not that of its first part. So two numbered genes of one `ID` keep a promoter each as well. Both cases failed before.
