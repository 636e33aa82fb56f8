# Three rare faults of rewrites: an order lost, a 500 and a refusal

**State:** fixed
**Test:** `RowOrderTest.allReadersSeeTheSameRows`, `StandardMeaningTest.validQueryIsPlanned`

**Found by.** The first and last by `PostgresAgreesTest`, on seeds 9305 and 9303. The second by an independent model-run tester of the fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| Two readers of a `WITH` table saw different texts of one `string_agg`, over a subquery with a window that nothing reads. | The subquery was to be stored, and so passed for ordered. It was no longer stored once its window was dropped. | Stored rows count as ordered only if they are sorted. |
| `greatest` of a join's key gave 500 if the other side's key had a NULL. | The condition's copy for that side kept a type that rules out NULL. | The copy's `CASE` is typed anew. |
| A `FILTER` that tests a double for a range and for NULL could not be planned. | Written out as comparisons, it was typed as if it could be NULL. | It keeps its type. |

Each test's query was seen to fail without its fix.
