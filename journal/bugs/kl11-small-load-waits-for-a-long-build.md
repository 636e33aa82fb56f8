# A small load waits for as long as another build takes

**State:** no bug

**Test:** `ChangeOrderTest.loadWaitsUnseenForARunningBuildWhileARemovalDoesNot`

A lead from a model-run tester, seen once each way. Small changes waited over 110 s behind a large load, where the fault tests allow a change 45 s. And that load, of three unrelated genomes of 50 Mb on five nodes and two cores, had not committed after 330 s while one node at a time was paused or cut off.

**The load that did not commit** was [a bug of its own](cut-off-builder-throws-work-away.md).

**The wait** is real. The catalog registers one build at a time, since each tiles against the dictionaries that the one before has left. So a load or a new track waits for the running build, however long that is. Retags, attributes and removals need no build, and do not wait. No fix was tried: it would take builds that can be interrupted or merged.

**Whether it breaks a promise.** It does not.

- Promise 4 says that a load "may be delayed or refused, never half-applied". The small load is delayed, and then made whole.
- [Loading](../../docs/loading.md#load) has always said that loads "wait for a build", and promises no wait only of `remove`.
- Against that stands the harness's rule, once worded "every change is acknowledged within 45 s". Read as a promise for any change, it is broken by a large load alone: 9,000 genomes take 25 minutes. So it can only bound what a fault adds to the harness's small loads, and this wait happens without any fault.
- The wait has an end. Builds take turns in order of arrival, and a turn is taken from a node that is down.

No small change would remove it. A load that went first would move the dictionaries' ends, at which the running build has placed all its new text. That build would have to start again, and small loads could then starve it.

An independent model-run tester checked that argument, and agrees that the wait breaks no promise. So did a second.
