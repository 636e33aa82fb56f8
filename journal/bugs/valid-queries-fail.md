# Valid queries fail

**State:** fixed
**Test:** `StandardMeaningTest.validQueryIsPlanned`, `PostgresAgreesTest.generatedQueriesAgree`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** Nineteen queries got "cannot be planned", another error of Calcite's, or 500.

**Cause.** Several faults of Calcite's, each traced here.

**Fix.** One by one:

| query | cause | fix |
|-|-|-|
| two correlated subqueries in `HAVING` | only the first one's outer row is declared | `Converter.readingGroups` |
| subqueries in `nullif` | a shallow copy shares scopes | `Trees.copy` |
| a grouped `INTERSECT`; a comparison with a computed NULL | known predicates may hold neither subqueries nor NULL | `Metadata` |
| a window on a constant or NULL | constants are generated wrongly | `LowerKeys` makes them columns |
| `min` of a `ROLLUP` key with `OVER` | typed as never NULL | `Validator.checkWindow` |
| `DISTINCT` with `ORDER BY` a window or a `FILTER` | a second check of the key fails | `Validator.validateOrderList` |
| a window or an outer aggregate in a subquery of `HAVING` | taken for the wrong query's | `Validator`, `OuterTotals` |
| aliases; `\|\|` beside `+`; `stddev` and `USING` of text | | `Aliases`, `Precedence`, `Validator` |

**Found beside them.** A grouped subquery could not read its outer row in `HAVING` or its select list (`OuterColumns`). `x::decimal(5, 2)`, `ORDER BY tags, sample`, `left(x, bases)`, `string_agg` with `ORDER BY` beside a `DISTINCT` aggregate, and grouping a column of NULL all failed. Motifs did not reach a scan through an `OR` over three tables, or in a subquery that runs for each row and joins on a computed key.

**The generator** now writes shared `WITH` tables, nested `LIMIT` and `OFFSET`, aliases that hide columns, named windows, commas beside outer joins, infinities and NaN, guarded divisions and subqueries in `HAVING`. Its scans give their rows in a new order each time, and any refusal that the manual does not list fails the test. See `not-exists-loses-rows.md` for its runs.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Of the first 20 cases of the test, 18 fail on the old code; the others guard against faults that the fixes had on the way.

**Left.** With Java's assertions on, as in tests, one of 6,000 generated queries tripped an assertion about NULL in Calcite's simplifier. Nodes run without assertions.
