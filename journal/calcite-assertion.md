# Three generated queries trip an assertion that nodes do not check

Of 20,000 queries on the seeds 51001 to 51004, three failed `PostgresAgreesTest` with "cannot be planned", and none gave a wrong answer. Each has `NOT IN` or `<> ALL` over arithmetic on the optional side of an outer join.

**A wrong guess.** We first blamed the newest change to `FailAfterJoins`, since all three also hold a guarded division. The build before that change fails alike.

**Cause.** The stack ends in an `assert` of Calcite's `RexSimplify`, below `FilterIntoJoinRule`. It demands that a nullable call has a nullable operand. Seemingly the rule moves `x * 2 IS NOT NULL` below the outer join, where `x` cannot be NULL, and leaves the call's type as it was.

Tests run with assertions, and nodes without. With `-DenableAssertions=false` all three give PostgreSQL's answer, and a real node answers a cut-down one unless it is given `-ea`. The tests keep their assertions.
