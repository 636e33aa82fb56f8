# Very many correlated subqueries in a `HAVING` cannot be compiled

**State:** open

**Test:** `StandardMeaningTest.havingTakesVeryManyCorrelatedSubQueries` is expected to fail

The model that fixed [later subqueries of `HAVING`](later-subquery-of-having.md) met it in 2 of 1,500 generated queries. They get "cannot be planned", never a wrong answer.

**Cause.** Each subquery is joined on, and `coalesce` and `IN` repeat theirs. Calcite compiles a row of the plan as a class, whose constructor then has 290 parameters, where Java allows 255. That is read from the error. No fix was tried.
