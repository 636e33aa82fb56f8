# A stopped load is made after a later command, and undoes it

**State:** fixed

**Test:** `ChangeOrderTest.loadThatIsStillBuildingYieldsToALaterRemovalThatFoundNothingToDo`, `ChangeOnceTest.changeIsMadeOnceBeforeItsRivalOrNever`

Found by an independent model-run tester of loads, with no fault at all. `load --replace` of a wrong genome was stopped during its build. The same with the right one said "loaded before" and exited 0. Seconds later the wrong genome was stored.

**Cause.** A change that found nothing to do was answered without the catalog, so the older change saw nothing that made it late.

**Fix.** Such a change is now a catalog entry that makes no version but marks its samples' names; see [change-made-twice](change-made-twice.md). A request that gives `since` and no index is judged from the moment that it is read, and only if its client still waits then.

**Script.** Exit 1 before, 0 after.

**Cost.** A repeat that finds nothing to do takes one lease delay. It also makes a running change to the same samples start again, if that change's client still waits.

**Left.** A stopped load that nothing contradicts still commits. A program that gives only `since`, behind a proxy that hides hang-ups, is not protected from a request that a paused node reads after a change that found nothing to do. With `since_index` it is.
