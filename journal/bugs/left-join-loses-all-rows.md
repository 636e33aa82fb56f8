# A `LEFT JOIN` loses all rows, and `DISTINCT` keeps repeated NULLs

**State:** fixed
**Test:** `StandardMeaningTest.noStepIsDroppedOnAGuess`

**Found by.** An independent model-run tester of the clients, with generated queries compared with PostgreSQL. 0.2.0 has both.

**How it showed.** `… a JOIN b ON a.sample < b.sample LEFT JOIN s ON s.sample = a.sample AND s.sample = b.sample` gave no row. `SELECT DISTINCT max(z) FILTER (WHERE k > 3) … GROUP BY k` gave NULL three times.

**Cause.** Calcite drops steps by what it works out about their rows. It carried `a.sample < b.sample` across the keys as FALSE, and gave that to the left side since it reads no column. It took the `max` of a unique column to be unique in spite of the `FILTER`. Earlier fixes had mended one such guess each, for anti and `FULL` joins.

**Fix.** `Metadata` infers nothing for a side that keeps its rows without a partner. It no longer asks Calcite about row counts or uniqueness at all: only the keys of a plain `GROUP BY` are unique, and only an aggregate without keys has one row. Five of the test's six cases failed without it.

**Cost.** A `DISTINCT` over rows that are distinct for another reason is now carried out.
