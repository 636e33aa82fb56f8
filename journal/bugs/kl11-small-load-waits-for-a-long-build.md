# A small load waits for as long as another build takes

**State:** open

**Test:** `ChangeOrderTest.smallLoadDoesNotWaitForALongBuild`, expected to fail

A lead from a model-run tester, seen once each way. Small changes waited over 110 s behind a large load, where the fault tests allow a change 45 s. And that load, of three unrelated genomes of 50 Mb on five nodes and two cores, had not committed after 330 s while one node at a time was paused or cut off.

**The load that did not commit** was not reproduced, in two runs of the same size after changes had got their ids. It took 70 s with no fault, 52 s with its builder paused twice for 10 s, and 58 s with two builders paused for 14 s each. The machine was shared, so the times only show that it ends. In the last run the build was taken over twice and kept its work: the last builder spent 2.5 s on the bins, against 28 s for the calm load. These runs had no queries and no cut links, which the tester's had.

**The wait** is real. The catalog registers one build at a time, since each tiles against the dictionaries that the one before has left. So a load or a new track waits for the running build, however long that is. Retags, attributes and removals need no build, and do not wait. No fix was tried: it would take builds that can be interrupted or merged.
