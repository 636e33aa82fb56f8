# A node that nobody can call counts as up

**State:** fixed

**Test:** `VoterFaultsTest.nodeThatNobodyCanCallCountsAsDown`, `CallBacksTest`, `BuildTurnsTest.nodeThatCountsAsLostTakesNoTurn`

An independent model-run tester of the core dropped calls to a node's peer port while its own calls went out. Queries and loads went round it, but its ranges were not copied elsewhere, so they had one copy fewer within reach for as long as that lasted.

**Cause.** The voters took a node for up while it called them, directly or through a relay. Nobody called it back.

**Fix.** A node that has had no call from a voter or relay for 3 s asks that one, in its next glance, to call back. If most of those that answer, and two at least, have not got through after 15 s, it says so in its heartbeat, and the voters count it as absent. The node sums up and the observers do not, so one that can call nobody takes nobody down. Its queries still hold back clean-up.

It was first left open in the belief that the voters would have to call every node. The relays can do that for their squads.

**What the first try broke.** A load whose one URL was that of the node had worked, since the client turns to the other nodes. It does so only if it finds its own among those that are up, so it now stayed, and its uploads were lost. A node therefore always lists itself, and one that counts as lost refuses uploads and builds with 503.

**On real nodes.** With four nodes and a firewall rule, four ranges still had one copy within reach after 79 s. With the fix all had two after 35 s, and the node was up again as soon as the rule was gone.

**Cost.** A small call every 3 to 4 s on each line that a node glances over, and so 30 more connections at a relay and up to 64 at a voter of 1,000 nodes.

**Left.** With two nodes, or only one other running, nothing tells which end is at fault, so both stay up. There is then no node to copy to either.
