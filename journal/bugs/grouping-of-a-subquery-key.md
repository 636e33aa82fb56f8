# `grouping` of a key that holds a subquery is wrong

**State:** fixed
**Test:** `StandardMeaningTest.groupingFindsItsKey`

**Found by.** An independent model-run tester of the fixes, on real nodes.

**How it showed.** With `GROUP BY ROLLUP(sample IN (SELECT …))`, `grouping` of that key gave 1 for the group `true` and 0 for the total. With a scalar subquery the query failed. 0.2.0 answered the first rightly, so this was a regression, found before any release.

**Cause.** Calcite converts the operand anew, and looks for an equal value among the keys. If it finds none it adds a column, and `grouping` gives nonsense. Each inner `SELECT` is now marked by its place in the text, so two spellings of one key differed. So do two conversions of anything that reads an outer row. Two keys with one value, such as `x` and `+x`, were both taken for the first.

**Fix.** `GroupingOperands` converts each key once, to a value of its own, and gives that to the operands that are written like it. An operand that is still no key is refused.

**Result.** Of 341 queries over kinds of key and places for `grouping`, 42 wrong answers and 76 failures became PostgreSQL's answer. A few of the failures were `having-without-key-or-aggregate`.
