# Work that ended one node is sent to the next

**State:** open

**Test:** `ScatterPressureTest.callThatEndsOneReplicaDoesNotEndTheOther` (expected to fail)

Found by reading, and seen whenever an allocation was [in no budget](builds-are-in-no-budget.md). We know of none that is left, but the charges are estimates, and each round of reading has found more.

**Cause.** A node exits at its first `OutOfMemoryError`. To the others that looks like a killed machine, which a query and a load must outlive, so they send the work on. Of three nodes the second death is already too late.

**First try: fail the work and live.** We ran three nodes of an earlier build with `-XX:-ExitOnOutOfMemoryError`, beside steady censuses and changes. One node was sent two kinds of request that were then in no budget, twice each. The first two rounds looked well: the request got a 500, and the node went on. In the third the error also struck some twenty other threads, among them the catalog's `StateMachineUpdater`, the listener on the clients' port and the network's event loops. The process lived, but had not answered `/health` three minutes later, and the changes sent to it failed. A supervisor that watches the process would never restart it. The error falls on whichever thread allocates next, so this is not safe, and we did not build it.

**Second try: a reserve.** The collector clears a soft reference before it gives up, so work could look at a reserve of 48 MiB and stop itself, while a real error still ends the node. A small program that looked before each allocation stopped in time, with steps from 0.1 to 200 MB. But that helps only in loops that look, and one of the two requests filled the heap inside a single call of the JSON parser. Nor does it tell which work is at fault. It was not tried in a node.

**Not tried.** A dying node could tell the others what it was doing. That would be every call in progress, so innocent queries would fail for one crash.

**What would end it.** Running shards' calls and builds in a process of their own.
