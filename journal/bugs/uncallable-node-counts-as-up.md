# A node that nobody can call counts as up

**State:** open

**Test:** expected to fail: `VoterFaultsTest.nodeThatNobodyCanCallCountsAsDown`

An independent model-run tester of the core dropped calls to a node's peer port while its own calls went out. Queries and loads go round it, and `status` says that it does not answer. But its ranges are not copied elsewhere by themselves, so they have one copy fewer within reach until the port is opened or the node is stopped.

**Cause.** The voters take a node for up while it calls them, directly or through a relay. Nobody calls it back.

**Why it is left.** The voters would have to call every node, which relays exist to spare them, and a slow answer would then start copies. That changes what every repair rests on, and there was no time to try it under load. Its two worst effects are mended: such a node gives up [the lead](unreachable-leader-stops-changes.md) and [the turn to build](unreachable-node-holds-build-turn.md).
