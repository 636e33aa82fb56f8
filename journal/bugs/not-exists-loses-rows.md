# `NOT EXISTS` loses rows, and `DISTINCT` keeps some twice

**State:** fixed
**Test:** `StandardMeaningTest.conditionStaysWithItsOwnRows`, `StandardMeaningTest.functionsHoldAtTheEdges`

**Found by.** Generated queries, compared with PostgreSQL 15. Each showed once in over 100,000. Both are in the old build too.

**How it showed.** `WHERE chrom_start < 5 AND NOT EXISTS (SELECT 1 FROM samples WHERE contigs = r.chrom_start AND contigs = r.chrom_end)` gave one row for three. `SELECT DISTINCT` over a `FULL JOIN` of two single rows gave one row twice.

**Cause.** Calcite infers conditions for the left side of an anti join from its keys, though that join keeps the rows that fail them. And it bounds a join's rows by the product of its sides, so it took the `DISTINCT` to have one row, and dropped it.

**Fix.** `Metadata` infers nothing for that side, and knows no bound for a `FULL` or anti join. The anti join's bound, 0 if its right side is empty, was only read in Calcite's source.

**Result.** The queries of the tests gave the wrong answers on the old build, and give the right ones now.

## The runs

About a twentieth of the generated queries are ones that PostgreSQL rejects, and a fiftieth get a refusal that the manual lists. The rest are compared.

| seeds | queries | differences |
|-|-|-|
| 1 to 5, 11 to 14, 21 to 23, 31 to 34, 41 to 44, 51 to 56 | 30,900 | while the fixes were written: one `corr`, and refusals that were mended |
| 61 to 68 | 20,800 | a division under `FILTER`, mended; one fault of PostgreSQL's |
| 71 to 78 | 20,800 | the anti join; that division again |
| 81 to 88 | 20,800 | on a build without those two fixes: that division; a search refused under a condition that is never true, mended |
| 91 to 98 | 22,400 | the `FULL` join |
| 101 to 109 | 21,600 | none, on the last build |

PostgreSQL's fault: `SELECT DISTINCT a, count(*) FROM t WHERE a = 0 GROUP BY ROLLUP(a, b)` gives one row, though without `DISTINCT` it gives two different ones.

**Left.** Two faults of Calcite's in so many queries suggest that rarer ones remain.
