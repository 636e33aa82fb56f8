# `drain` never ends while another node's disk is full

**State:** fixed

**Test:** `UpkeepTest.drainGoesElsewhereWhenANodeTakesNoFiles`

An independent model-run tester of the operator's tools found it on four nodes, of which two had room. The drain moved what was meant for those, and then stood still.

**Cause.** Repairs look for a stand-in, but counted the draining node as a copy and so had nothing to do. And a replica was dropped only once the nodes that were meant to have the range had it.

**Fix.** Repairs count only the replicas that stay. A draining replica is dropped once enough others have confirmed their files, stand-ins among them. The test failed before.

**Not done.** Taking the full node's groups away would move ranges twice when its disk is cleared.

**Cost.** While a stand-in has the copy, two copies may be in one zone.

**What its own tester found.** An independent model-run tester drained a node that was down, and that still stood: only live replicas were released. The test's second case shows it, and failed before.
