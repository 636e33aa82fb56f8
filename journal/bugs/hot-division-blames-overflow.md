# A division by zero is reported as an overflow

**State:** fixed

**Test:** `HotDivisionTest`, which failed with the option taken out

An independent model-run tester of the fixes found it. After a join had [guarded](join-guards-no-condition.md) many divisions by zero, later queries that divided by zero were told that a number is too large.

**Cause.** The two are told apart by the exception's message, and the JVM throws one without a message from code that throws often.

**Fix.** `-XX:-OmitStackTraceInFastThrow`, with which the tester's script passed. A row whose guarded division fails now costs a stack trace; that was not timed.
