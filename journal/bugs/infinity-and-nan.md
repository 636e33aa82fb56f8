# Infinity and NaN give wrong answers, or 500

**State:** fixed
**Test:** `StandardMeaningTest.doublesHaveOneOrder`

**Found by.** An independent model-run tester of SQL, on real nodes.

**How it showed.** `min` of infinities was 1.8e308, `round` and `rank` gave 500, and NaN passed neither `x > 5` nor its `NOT`.

**Cause.** Calcite's `min` starts from the largest finite double, it sorts one key and rounds through `BigDecimal`, and it simplifies as if doubles had a total order but compares with Java's operators.

**Fix.** Doubles have PostgreSQL's order, with NaN highest and equal to itself. Comparisons and the keys of sorts, windows and `string_agg` go through `Numbers.orderOfReal`. `min`, `max`, `round` and `%` are our own. A percentile beside an infinity is that infinity.

**The same mistake elsewhere.** A plain `ORDER BY` on one such key gave 500 too. Generated queries showed that `corr` of an infinity with a constant was NaN where PostgreSQL has NULL.

**Result.** The tester's script exited with 1 before the fix and with 0 after it. Eight of the test's nine cases failed on the old code; the scalar subquery did not, as its value could be NULL, and was rewritten.

**Left.** `RANGE` with a distance refuses a key that is not finite. The generator keeps infinities from percentiles, since PostgreSQL's formula gives NaN there.
