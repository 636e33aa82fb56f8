# `IN` with a list of integers misses a double past 2^53 that `=` finds

**State:** fixed

**Test:** `StandardMeaningTest.numberIsADoubleByItsPointOrBesideOne`

An independent model-run tester of the clients found it on real nodes. `score IN (12345678901234567, 5)` missed the row that `score = 12345678901234567` gave.

**Cause.** `=` makes a double of the integer. The list is a set of integers, in which the double was looked up as one integer. Past 2^53 several integers round to the same double.

**Fix.** Such a double looks up each of them, which is at most a few thousand. Integers are compared exactly, as before.

Two cases of the test failed before the fix.
