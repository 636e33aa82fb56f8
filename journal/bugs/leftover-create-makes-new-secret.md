# A founder that loses its folder and its secret founds a second cluster

**State:** fixed

**Test:** `NodeCommandTest.founderMakesNoSecretBesideASeedThatRuns`

An independent model-run tester of the operator's tools emptied the folder of a founder that still had `--create`, and `--join` with two running nodes. It made a new secret, founded an empty cluster and called itself ready.

**Cause.** Its seeds refused the new secret, and so looked silent.

**Fix.** A node makes no secret while the port of a `--join` node takes connections. That node cannot have a secret that is yet to be made. It exits with 2 and says to copy the cluster's. The test failed before.

**Cost.** A first start waits up to 2 s for each seed that does not answer. Behind a proxy that takes every connection, the founder needs its secret beforehand, or no `--join`.

**The mark's voters too.** An independent model-run tester of the fixes showed that a founder without `--join` still made a secret while the voters of its mark ran. They are now asked as well, and the test has that case. The tester's script failed before; so did the new case, with the fix taken out.
