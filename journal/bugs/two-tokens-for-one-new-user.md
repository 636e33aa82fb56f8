# Calls at once for one new user each get a token, and only the last works

**State:** fixed

**Test:** `ChangeOnceTest.ofSeveralCallsAtOnceForANewUserOneGetsAToken`

A lead from a model's reading of the code. Without the fix, all six of the test's calls to `POST /v1/users` got 200.

**Cause.** The route checked "has a token" outside the catalog, and a call without `since_index` had no condition at all.

**Fix.** Every change is now judged from an index that its node took before any check; see [change-made-twice](change-made-twice.md). The catalog refuses the second command as late, the node tries again while the client waits, and the check then gives `CONFLICT`.
