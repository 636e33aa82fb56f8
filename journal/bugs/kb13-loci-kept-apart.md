# Loci that are kept to different samples are compared in silence

**State:** fixed
**Test:** `RefusalTest.mistakeIsExplained`

**Found by.** A model-run reading of the planner; an independent model-run tester of SQL showed it on a real node.

**How it showed.** The comparison gave no rows when two copies of `samples` kept the loci apart, or when it stood in a subquery that ran for each row.

**Cause.** `LocusCheck` saw only a difference between the two scans' own columns in one join, and lost a locus of an outer row.

**Fix.** `KeptApart` gathers the equalities and differences that hold for the compared rows anywhere in the plan, and follows the equalities. `Origins` follows a column into the outer row.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. The four new cases fail on the old code. Four generated queries that were refused for their samples were read, and each did keep its loci apart.

**Left.** Whether two loci can ever meet is undecidable. Computed keys, such as `upper(a.sample) <> upper(b.sample)`, are not followed. The manual names the forms that are.
