# Two nodes that are both given `--recover` form two catalogs

**State:** fixed

**Test:** `RecoveryTurnsTest.nodesThatAllHaveTheFlagFormOneCatalog`, `voterThatAnswersButIsNotFrozenIsNotGivenUp`

An independent model-run tester of the fixes saw it as a lead. All five voters of seven nodes were gone, and both others started with the flag, as they would from one unit file. Each resumed alone under the same version number, and in one run of two they stayed apart.

**Cause.** Two regroupings exclude each other only through a voter that both freeze, and these had none.

**Fix.** A node shows a claim in its introduction before it asks the others, and goes on only if none of them shows one. The first by name keeps its claim and the others withdraw theirs (`RecoveryTurn`). The claim stands until the node has joined, and by then its state is ahead, which makes the others follow it.

**The same mistake elsewhere.** A recovery gave up any voter that it could not freeze, even one that had just answered. A voter refuses to be frozen when it has a leader, so voters that came back at the wrong moment would have run on beside the recovered catalog. Every voter that answers must now be frozen. This was found by reading, and within the same minutes an independent model-run tester of the fixes showed it on real nodes, where a silent seed made the asking slow.

Both tests failed before: the first never got all three nodes to join, and in the second the recovery went on alone.

**Tries and wrong guesses.** Freezing the first node by name as an arbiter fails when that node starts between the two askings. Freezing every node with the flag would make 400 voters of 400. Simply yielding to an earlier name fails if the later name began first and is slow.

**Cost.** One more round of questions. A voter that runs but cannot hand over its log holds up a recovery until it is stopped; the log says so.

**Left.** Nodes that cannot reach each other still recover apart, which is what the flag means.
