# `a / nullif(b, 0.0)` divides integers

**State:** no bug

**Test:** `StandardMeaningTest.nullifHasTheTypeOfItsFirstArgument`

An independent model-run tester of the clients got 1 where PostgreSQL gives 1.5.

The manual lists `nullif` among SQL's functions, and says that integer division truncates. SQL defines `NULLIF(a, b)` as `CASE WHEN a = b THEN NULL ELSE a END`, which has the type of `a`. PostgreSQL widens it by its choice of `=`, which no promise takes over. 0.2.0 keeps the type too, so a change would alter answers that are right today. The manual now says which it is.

Two independent model-run testers checked that against the promises, and agree.
