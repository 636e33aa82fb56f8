# A repeated column takes the name that the query gave to another

**State:** fixed
**Test:** `KnownAnswersTest.nameThatTheQueryGivesKeepsItsColumn`

**Found by.** An independent model-run tester of the clients.

**How it showed.** `SELECT 1 AS a, 2 AS a, 3 AS a_2` gave `a`, `a_2` and `a_2_2`, so a program that read `a_2` got 2.

**Cause.** Names were made distinct from left to right.

**Fix.** A name that is made up, by a suffix or from a function, gives way to every name that the query gives.

**Result.** The test fails on the old code. The tester's script, which checks much else, was not run.
