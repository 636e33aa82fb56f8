# Planning goes on past a query's timeout

**State:** fixed
**Test:** `PlannerTest.planningStopsAtItsCheckpoint`, `PlannerTest.cancelledQueryIsNotPlannedAndHarmsNoOther`, `PlannerTest.queryThatWaitsForAnothersPlanStopsWhenItIsCancelled`

**Found by.** A model-run reading of the code; an independent model-run tester of SQL showed it on a real node.

**How it showed.** A `CASE` of 900 ranges with `timeout=1` was answered after 37 s, and queries of the same shape waited as long.

**Cause.** Planning had no cancellation, and held a lock.

**Fix.** Every stage of Calcite asks the type factory for types, so the factory runs a checkpoint. `LazyPlan` lets each waiter leave at its own end, and one of them takes over from a planner that stops. The checkpoint never waits for a turn.

**Result.** On a crowded machine the script's query took 122 s before, and 1.1 s after. Over 18 other huge queries the longest time between two checkpoints was 0.6 s, but for two: see `compiling-ends-node.md` and `named-window-loses-frame.md`. The tests use interfaces that the old code lacks, so they were not run on it.

**Left.** Janino, which compiles the generated code, has no checkpoint; the charge for its memory bounds its work. For its turn among heavy queries, see `planning-starves-others.md`.
