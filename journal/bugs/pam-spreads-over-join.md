# A PAM on one search spreads to another that is joined to it by `sequence`

**State:** fixed
**Test:** `StandardMeaningTest.conditionStaysWithItsOwnRows`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `a JOIN b ON a.sequence = b.sequence WHERE a.pam = 'NGG'` paired each site only with hits that had the PAM too.

**Cause.** A PAM is planned as a call on `sequence`, and Calcite carries any condition on a join's key to its other side.

**Fix.** `Metadata` lets a condition cross a join only if `Harmless` lists all its calls. The list names what is allowed, so a new function stays on its own side.

**The same mistake elsewhere.** See `tagged-spreads-over-join.md`.

**Dropped on paper.** Implying only comparisons with constants would have lost `tagged` and `LIKE` on samples, which narrow the other scan. They cross where the other column is known to hold samples.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Both PAM cases of the test fail on the old code.
