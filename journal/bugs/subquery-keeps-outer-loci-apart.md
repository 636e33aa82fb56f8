# A subquery's conditions are taken to keep its outer row's loci apart

**State:** fixed
**Test:** `StandardMeaningTest.harmlessQueryIsNotRefused`, `PostgresAgreesTest.generatedQueriesAgree`

**Found by.** An independent model-run tester of the fixes saw a generated query refused. That query was lost, and the model that mended the planner found this one by comparing with 0.2.0 on a real node.

**How it showed.** A join of `g` and `p` by `near` was refused as "never meet" if a subquery had `b.sample = g.sample AND b.sample <> p.sample`.

**Cause.** A subquery is given a grouped copy of its outer rows, which shared their scans. `KeptApart` took the conditions on the copy for conditions on the rows.

**Fix.** The check gives each use of a scan its own identity, and ignores conditions above a grouping of the compared pairs. The comparison with PostgreSQL no longer accepts every such refusal: PostgreSQL must give the same rows with one comparison of loci made false. Of `TOO_LARGE` it accepts only the limit on steps.

**Result.** The case fails without the fix.

**Second fix.** `g.sample <> p.sample` by itself in such a subquery moved into the copy, below its grouping, and was still refused: 4 of 20,000 generated queries. `OuterValues` now marks the copy, and loci that are compared within it are not checked, since the rows themselves are. Two new cases failed without it, and the four queries now give PostgreSQL's answer. One of 20,000 more was still refused: under `NOT IN` the copy is joined to the rows by an inner join, which carried its condition over. No difference of two columns is now implied from a copy, and `KeptApart` takes no conditions from one that holds neither locus's table. The second alone was tried first, and did not do.

**A regression.** An independent model-run tester of the fixes found that a subquery's own comparison of two outer loci moves into the copy too, and was then never checked. A copy is now passed over only if it has gained no comparison.

**Left.** Loci that are kept apart and meet only through a third, as in `overlapping(a, g) AND overlapping(g, b)`, are not refused. The answer is SQL's: no rows.
