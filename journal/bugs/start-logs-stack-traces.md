# A node that waits for its cluster logs stack traces

**State:** fixed

**Test:** `ChoresTest.waitForTheCatalogIsNotLoggedButAnotherLastingFailureIs`

An independent model-run tester of the fixes saw warnings with stack traces, "has not joined yet", at a sound start. No release had it.

**Cause.** Some chores begin before the node has joined, and every failure that lasted 10 s was logged with its trace.

**Fix.** A chore that lacks the catalog logs nothing, since the catalog says itself what it waits for. Any other foreseen failure gets one line. `status` reports both as before.
