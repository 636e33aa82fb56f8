# A condition that can fail is tried before the join that would guard it

**State:** open
**Test:** `StandardMeaningTest.joinGuardsACondition`

**Found by.** The model that fixed `tagged-spreads-over-join`, trying guarded queries by hand.

**How it showed.** `regions JOIN (VALUES 'g2') v(name) USING (name) WHERE 10 / chrom_start > 1` fails with "divides by zero" for a region that the join drops. So it is with a guard by `IN (SELECT …)` or by a count in `HAVING`, with a failing join key, with a subquery under `CASE`, and with the flanks of `sequence_at`, which are fetched ahead. The query gets an error, never a wrong answer.

**Cause.** A condition on one table is moved down to that table. SQL allows this, and PostgreSQL is known to do the same for joins; the manual says so.

**Fix.** None was tried in code. Holding such a condition above the join would stop `attributes['age']::int > 50` from choosing a scan's samples, and would make joins hold rows that they drop today, so queries that work could pass the memory limit. Moving down a copy with `try_cast` avoids that, but under `coalesce` it would hide a failed cast in silence.

**Meanwhile.** `CASE` and `try_cast` guard a plain cast or division anywhere.
