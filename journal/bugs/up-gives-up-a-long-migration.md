# `up` fails after five minutes of a sound migration

**State:** fixed

**Test:** `LongMigrationTest`, `PatienceTest.timeStartsAgainOnlyWhileThereIsProgress`

A suspicion from the code, which an independent model-run tester of the operator's tools showed with the compiler switched off, in place of a large cohort. `up` exited with 4 after 302 s while the migration went on, though the manual says that it waits.

**Cause.** It gave each node five minutes to serve, whatever the node was doing.

**Fix.** The five minutes start again whenever `status` has the migration as its only problem. A migration that keeps failing adds another, so `up` does not wait for ever.

`PatienceTest` covers only the new way of waiting, and passed with the fix taken out of `up`. `LongMigrationTest` runs `up` beside a stand-in node, with no time in place of the five minutes. It failed without the fix, and also when `up` waited beside a second problem.

A tester of the fix read that `up` would still give up if a migration goes on beside another problem, such as a missing third copy. Repairs wait for the migration, so that problem would last as long as it does. `up` now overlooks it. `LongMigrationTest` showed it with a stand-in node; five real nodes of 0.1.0 already had three copies, and did not. Any other problem still ends the wait after five minutes, since it may stop the migration for good.
