# `100.` is an integer, so `100. * a / b` truncates in silence

**State:** fixed

**Test:** `StandardMeaningTest.numberIsADoubleByItsPointOrBesideOne`

An independent model-run tester of the clients found it on real nodes. `count(*) * 1. / max(bases)` was 0 in every sample, though the manual calls a number with a decimal point a double.

**Cause.** We made a double of each exact literal that Calcite does not call an integer. Its parser gives `1.` a scale of 0, and keeps no trace of the point.

**Fix.** The shape spells it `1.0`. After `LIMIT` and `OFFSET` it stays as it is, since no division can follow, and PostgreSQL takes it there too.

**Cost.** `mismatches <= 2.`, `round(x, 2.)` and `ROWS 1. PRECEDING` are now refused, as they are with `2.0`.

Two cases of the test failed before the fix.
