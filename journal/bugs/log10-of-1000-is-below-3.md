# `log10(1000)` is below 3

**State:** fixed
**Test:** `StandardMeaningTest.functionsHoldAtTheEdges`

**Found by.** An independent model-run tester of the clients, who compared with PostgreSQL.

**How it showed.** `floor(log10(length))` counted regions of 1,000 bases with shorter ones, and `-log10(p) >= 2` dropped 0.01. `log2(536870912)` was just above 29.

**Cause.** Calcite divides two natural logarithms. The tests' comparisons drop the last digits of a double, so they could not see it.

**Fix.** `log10` is Java's own, and `log2` is exact for a power of two. Both cases failed without it.

**Cost.** Other values of `log10` may change in their last digit.
