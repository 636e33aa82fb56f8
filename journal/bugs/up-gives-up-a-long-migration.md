# `up` fails after five minutes of a sound migration

**State:** fixed

**Test:** `PatienceTest.timeStartsAgainOnlyWhileThereIsProgress`

A suspicion from the code, which an independent model-run tester of the operator's tools showed with the compiler switched off, in place of a large cohort. `up` exited with 4 after 302 s while the migration went on, though the manual says that it waits.

**Cause.** It gave each node five minutes to serve, whatever the node was doing.

**Fix.** The five minutes start again whenever `status` has the migration as its only problem. A migration that keeps failing adds another, so `up` does not wait for ever.

The test covers only the new way of waiting. The whole case takes six minutes, and only the tester's script shows it.

A tester of the fix read that `up` would still give up if a migration goes on beside another problem, such as a missing third copy. That was not run.
