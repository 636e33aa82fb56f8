# A condition that can fail is tried before the join that would guard it

**State:** partly fixed
**Test:** `StandardMeaningTest.joinGuardsACondition`, `StandardMeaningTest.rowThatIsDroppedDoesNotFail`, `StandardMeaningTest.caseGuardsASubQuery`, `StandardMeaningTest.flankFailsOnlyForARowThatCounts`, `StandardMeaningTest.partThatCanFailGuardsTheNext`, `PostgresAgreesTest.noAnswerRestsOnAFailure`, `PlannerTest.conditionThatFailsForARowThatCountsIsAnError`

**Found by.** The model that fixed `tagged-spreads-over-join`, trying guarded queries by hand.

**How it showed.** `regions JOIN (VALUES 'g2') v(name) USING (name) WHERE 10 / chrom_start > 1` failed with "divides by zero" for a region that the join drops. The query got an error, never a wrong answer.

**Cause.** A condition on one table is moved down to that table. SQL allows this, and PostgreSQL is known to do the same.

**Fix.** `FailAfterJoins` runs after all other rewrites, so scans and joins stay as they were. The condition still drops rows on its table. A row for which it fails goes on with its failure as a text, which is raised above the joins. That covers `IN (SELECT …)` and `NOT EXISTS`, which are joins too.

**Tried and dropped.** Two ways were only thought through. Holding the condition above the join makes joins hold rows that they drop today. A copy with `try_cast` hides a failed cast under `coalesce`.

**Result.** The five cases of the first test fail without the fix. A script on a real node failed before it and held after it.

**Cost.** A join holds one more empty column for each such condition.

**Second fix.** An independent model-run tester of the fixes found that nothing guarded a condition on `sample` alone, or one beside `UNNEST`. These and other gaps are closed; 20 cases of the second test failed before.

| gap | now |
| --- | --- |
| `HAVING`, `DISTINCT`, `EXCEPT`, `INTERSECT`, `UNION` | `FilterBeforeMerging` leaves the condition above, and moves down a copy that cannot fail |
| the optional side of an outer join | the failure is raised when the row fits a partner |
| `UNNEST`, and a condition on two tables below a third | the failure travels on, as through a join |
| the sample alone | below a join it is checked as any other condition is, and its copy still chooses the samples |
| a correlated subquery's `WHERE` | [it fails only for an outer row that asks](cast-in-subquery-too-large.md) |
| `n::int <> 0 AND 2 / n::int > 1` below a join | the parts are tried in turn; the first fix worked out both |

Below a locus join, a cast or division of the sample's name now keeps a sum of lengths or overlaps from running on the shards.

**Third fix.** The 14 cases for these gaps all failed before.

| gap | now |
| --- | --- |
| an uncorrelated subquery in a `CASE` or `coalesce` branch that is not taken, also one with several rows | `TriedRel` keeps its failure, which is raised where the value is read |
| the flanks of `sequence_at` | fetching ahead takes 0 for a flank that fails, and below a join the condition waits as others do, which fetches its letters twice |
| `n::int = 0 OR 2 / n::int > 1`, and the like under `NOT`, `WHEN` and `FILTER` | up to 16 such parts are tried in turn |
| the `WHERE` of a correlated subquery that needs the outer values for another part | it is joined to those values, which guard it |

The first `TriedRel` caught nothing, since Calcite's code works a total out before it is asked for the row.

**The generated divisions.** Of 1,500 queries with unguarded divisions on seed 11320, 30 failed that PostgreSQL answered. Two were mended by trying parts in turn. The other 28 were cut down to the divisions that fail, and set beside PostgreSQL's `EXPLAIN ANALYZE`.

| queries | why PostgreSQL answers | ours |
| --- | --- | --- |
| 20 | it never ran some part of its plan, mostly for an empty input | not traced further; some are joins' keys |
| 2 | `ALL` stops at the first row that decides | no guard is passed |
| 2 | it drops the select list of `EXISTS (SELECT DISTINCT …)` | no guard is passed |
| 1 | it tries an outer query's division before an inner one's | no guard is passed |
| 2 | the division is not its hash key | a join's key, see below |
| 1 | it tries the tie to the outer row first | our rewrite; the last gap above |

**Fourth fix.** An independent model-run tester of the clients found that a comparison with a scalar subquery guarded a cast on its own table, but not across a join. Reordering the joins had put a projection between them and that comparison, and the failure was raised below it. A failure now passes projections on its way to a filter. `StandardMeaningTest.subQueryGuardsACastAcrossAJoin` failed before.

**Where SQL leaves the order open.** A join's key is worked out for all rows of its table, to be hashed. PostgreSQL 15.18 fails in the same way:

```sql
CREATE TABLE a AS SELECT 'A' AS k, i AS n FROM generate_series(1, 1000) i;
CREATE TABLE b AS SELECT * FROM (VALUES ('A', '5'), ('B', 'NA')) v(k, x);
ANALYZE;
SELECT count(*) FROM a JOIN b ON a.k = b.k AND b.x::int = a.n;
-- ERROR:  invalid input syntax for type integer: "NA"
```

It also fails for `a LEFT JOIN b ON a.k = b.k AND b.x::int > 1` and for `GROUP BY x HAVING min(k) = 'A' AND x::int > 1`, which seqshard answers.

**Left.** Three tests in `StandardMeaningTest` are expected to fail. Each shows an error, never a wrong answer.

- `joinGuardsItsOwnKey`. A key that is not hashed makes a join by sample and position compare all pairs of a sample. Doing so only after a failure would turn each true failure from a quick error into a possible timeout.
- `laterInGuardsTheKeyOfAnEarlierOne`. The value before an `IN (SELECT …)` is such a key too, so a later `IN` does not guard it. An earlier one does.
- `caseGuardsASubQueryThatIsGivenOuterValues`. Such a subquery runs once for all outer rows, so a caught failure cannot be laid to one of them. Leaving the rows of other branches out of its outer values does not help, since a part that reads no outer value still runs. An `IN (SELECT …)` in a branch is such a subquery too.

PostgreSQL 15 answers the first and the last on these few rows, and 0.2.0 fails on both, so neither is a regression. Two small tries were dropped:

- Skipping `JOIN_PUSH_EXPRESSIONS` for a join that can fail changed nothing, since conversion has moved the key below the join already.
- `TriedRel` around a correlated subquery could not be planned. It would have to run for each outer row.
