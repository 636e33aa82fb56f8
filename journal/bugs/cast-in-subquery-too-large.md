# A correlated subquery that selects a cast is refused over many outer rows

**State:** open

**Test:** none yet

An independent model-run tester of the fixes found it; 0.2.0 answers in a second. `SELECT name, (SELECT max(score::int) FROM regions b WHERE b.sample = a.sample AND b.name = a.name AND b.score > 998) FROM regions a LIMIT 3` gets `TOO_LARGE` with 2 million regions, and passes with 1 million or without the cast.

**Cause.** So that the cast fails only for rows that count, `KeyedSubQuery` holds the distinct keys of all outer rows on one node. No fix was tried. Letting a failure travel with its row, as [for joins](join-guards-no-condition.md), would need no such list.
