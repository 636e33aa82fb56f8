# Pairing tumours with their normals fails with "no sample NA"

**State:** fixed
**Test:** `StandardMeaningTest.conditionStaysWithItsOwnRows`, `StandardMeaningTest.guardComesFirst`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `tagged(n.sample, …)` was tried on the attribute that `n.sample` was joined to, and failed for `NA`. A division failed for a row of the other table.

**Cause.** Rewrites copied conditions as if none could fail.

**Fix.** Only `Harmless` conditions are copied: across a join's keys, out of an `OR` that spans a join (`ImplyFromOr`, in place of Calcite's rule), and onto the list of all samples.

**The same mistake elsewhere.** Trying 37 guarded queries by hand showed more. Calcite puts negated conditions last, so `x NOT IN ('NA', '') AND x::int > 1` failed; `GuardsFirst` now tries casts and divisions last, in filters, joins and select lists. `sum(x::int) FILTER (WHERE x <> 'NA')` cast every row (`GuardByFilter`). A correlated subquery cast rows that no outer row asked for; it is now joined to the outer values first.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. The cases of both tests failed on the old code, but for one division whose guard crossed the join with it; that case was rewritten and not rerun on the old code.

**Cost.** A condition on the sample with a cast, a division or `||` runs on one node. A correlated subquery that selects a cast or a division reads its outer rows twice.

**Left.** See `join-guards-no-condition.md`.
