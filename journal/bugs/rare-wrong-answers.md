# Several spellings give a wrong answer in silence

**State:** fixed
**Test:** `StandardMeaningTest.functionsHoldAtTheEdges`, `StandardMeaningTest.innerOrderAndLimitHold`, `StandardMeaningTest.aliasHidesNoColumn`, `StandardMeaningTest.windowKeepsItsFrame`, `RefusalTest.mistakeIsExplained`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** Eight unrelated spellings, and three leads that had only been read in the code.

**Cause.** Each is a default or a shortcut of Calcite's that the planner let through.

**Fix.** One by one:

| spelling | now |
|-|-|
| `//` was a comment | refused |
| a subquery's `ORDER BY` was dropped | kept where it can show (`DropUnseenSorts`) |
| any alias `pam` turned off every PAM of the query | resolved by scope (`Pams`); refused if two tables of one `FROM` could mean it |
| an alias in a window of `QUALIFY` | means the column |
| text functions counted UTF-16 units | count characters (`Texts`) |
| a frame of 2,147,483,647 rows, or such an offset of `lag` | clamped (`LowerKeys`) |
| `abs`, `-` and `/ -1` of the least integer | an error |
| an outer query's aggregate in a subquery | moved to that query (`OuterTotals`); refused if a column lacks its table's name |
| `UNNEST(a, b)` gave all pairs | refused |
| text against a number under `ALL`, in rows and in `USING` | refused |
| a subquery that `IN` reads twice | see `with-readers-see-different-rows.md` |

**Found beside them.** `round('3.55', 1)` went through a decimal of Calcite's and gave 3.5; text now becomes a double. `trim` takes several characters.

**A wrong guess.** Clamping a frame's literal did nothing: a number after `BETWEEN` is a slot of the shared plan, so it is clamped as the query runs.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. The new cases of the tests fail on the old code.

**Cost.** A subquery's `ORDER BY` that reaches the answer now sorts, within the memory limit.

**Left.** Text is ordered by UTF-16 units, which puts characters beyond U+FFFF before those from U+E000 to U+FFFF. The manual promises no order among those.
