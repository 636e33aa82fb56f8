# Calcite's simplifier fails its own checks after it works out a `nullif`

**State:** fixed
**Test:** `StandardMeaningTest.validQueryIsPlanned`

**Found by.** `PostgresAgreesTest`, on seeds 11302, 11304, 11310 and 11324.

**How it showed.** `x / nullif(5, 0) = x / nullif(5, 0)` tripped an assertion, so only in tests. A nested comparison with `nullif('x', 'x')` could not be planned, on a node too.

**Cause.** The simplifier works out an operand, and builds the call above it unchanged. It later checks that a nullable division has a nullable operand, and that no known comparison has a plain NULL.

**Fix.** `CallBuilder` puts a cast that allows NULL around such an operand. No type and no value changes. A case for each failed without it.

**Tried and dropped.** Two ways were only thought through. Giving the call a narrower type would also act during conversion, where a wrong NOT NULL makes wrong answers. Turning off that class's assertions would lose the check for just that mistake.
