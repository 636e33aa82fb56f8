# `restart` takes a node out of a cluster that runs 0.2.0, and hangs

**State:** fixed

**Test:** `LocalClusterTest.restartRefusesNodesOfAnEarlierRelease`

A lead of an independent model-run tester of the operator's tools, which the model that fixed it showed on three real nodes. The manual of 0.2.0 says that `restart` moves a local cluster to a new build. Run with this release, it stopped the first node and started the new build on its folder. The others refused that node, and the command was still waiting for it after 100 s.

**Cause.** Only the nodes compared their releases, and by then one had been stopped. The changelog said to stop all nodes, but the command did not.

**Fix.** `restart` makes [the check that changes make](new-command-line-locks-out-the-admin.md) before it stops anything, and names `down` and `up`.

**Not chosen.** Stopping all nodes by itself would turn a command that promises to keep serving into an outage, and an upgrade with no way back.

The test failed before the fix. It has a stand-in for the old nodes; the real ones were tried by hand.
