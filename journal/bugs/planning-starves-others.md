# Queries that take long to plan keep others out

**State:** fixed
**Test:** `PlannerTest.onlyLongPlanningTakesAHeavyTurn`, `PlannerTest.plannersGiveWayToOtherQueries`, `PlannerTest.timeoutThatThePlannerHidesIsStillReported`

**Found by.** The model that mended the planner, on a real node of two cores, trying what `planning-ignores-timeout.md` had left.

**How it showed.** While one user sent 24 queries with a `CASE` of 600 ranges, another's census waited 10 s and got 429. The slow queries got "cannot be planned" at their timeout.

**Cause.** Planners kept their light places and their carrier threads. Calcite hid the timeout in an exception of its own.

**Fix.** After 16,384 checkpoints a planner gives up. It and all who wait for that shape then take a heavy turn, and planning begins again, so nobody waits for a turn while holding the plan. Of 94 analysts' queries none took over 2,449. Planners also yield, and a failed one looks for its cancellation first.

**Tried and dropped.** Only yielding. The census still got 429, since the planners held the places.

**Result.** In one run of the script after the fix, the first census took 2.4 s and the other nine at most 0.41 s, and all slow queries reported their timeout. The script failed before the fix. The three tests use an interface that the old code lacks, so they were not run on it.

**Cost.** Such a query plans its first part twice.

**Left.** Planning below that count is still free, up to about a second a query. Janino has no checkpoint.
