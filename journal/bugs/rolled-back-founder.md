# A founder that is rolled back to its time alone forks the catalog

**State:** partly fixed

**Test:** `OwnPastTest.rolledBackFounderWaitsForItsSeeds`, `twoRolledBackVotersWaitForTheirSeeds`, `forkThatOutgrewTheRealCatalogDoesNotWin`, `forkWithVersionsOfItsOwnStopsAndKeepsThem`, `RegroupingTest`, `NodeCommandTest.founderWithoutSeedsWaitsForTheVotersOfItsMark`; what is left, `OwnPastTest.rolledBackFounderWithoutSeedsDoesNotAnswer`

Two independent model-run testers, of the operator's tools and of durability, found it apart. A copy of the first node's folder, made before the others joined, was put back. The node answered from version 0 at once. When the others started it took them into its own Raft group, and then nobody answered.

**Cause.** A restart waits for all voters, but took the list of voters from its own disk, which named itself alone.

**Fix.**

- Before it forms a group, a node meets its seeds and fetches any newer state. With one or two voters it waits for the seeds that its state has never listed, since so many folders may be rolled back together. The catalog remembers the last 64 nodes that left, or a shrunk cluster would wait for them.
- Every call about the catalog carries an introduction, checked in one place, `Gate`. A node that has been alone since some index is contradicted by any node that joined after it. It then refuses everything until `Rivalry` has replaced its catalog. The leader calls a founder that is down and no longer votes, which nobody else would.
- A fork that has made versions is not thrown away. The node stops answering and says what to do.

**The same mistake elsewhere.** `Regrouping.best` let a newer group's short log hide every other log, and a deposed leader's long log beat a committed version. Both were read, not seen, and are mended. `VoterService.submit` checked no cluster; the gate now does for all calls.

**Wrong turns.** The first design dropped the logs as soon as the saved state said "alone". But that file lags behind the log, so a crash just after a join would have lost versions; the log decides. The first build also waited for a moved node's own old name, which `StoredClusterTest` showed. Numbering every Raft group in the state would catch more kinds of fork, but a false alarm there stops a sound leader, so it was left.

**Scripts.** Both exited with 1 before, and with 0 after, in one run each.

**Cost.** A cluster of one or two voters does not restart while a `--join` node that it never listed is silent. Nodes that left before this release are not remembered. A lone node without seeds listens for 6 s, or 0.7 s with one copy.

**A mark outside the folder.** An independent model-run tester checked the argument below, and saw that it left out a founder whose `--token-file` lies elsewhere. The mark beside that file now lists the other voters, and they are the seeds of a founder that has none. It is written only once the node has joined, or the rolled-back state would erase it. The test runs real nodes, with the folder rolled back or emptied; both served at once without the fix. The cost: to found a new cluster at that address with that token file, the operator must start the old voters or delete the mark.

A tester of that fix found two faults in it. A `--join` that named only the founder, as one list shared by all nodes does, hid the mark; its voters are now added to any seeds, and the test's rolled-back case has such a list. And a mark that could not be read, after a first start as root, stopped a sound node; that is now a warning (`FoundingMarkTest`, which failed with that taken out).

**Left.** With no seeds, no mark and every other node down, the node has the same disk, options and silence as a true cluster of one, which must start. It answers until another node calls. Two rolled-back voters that have only each other as seeds, and a fork that a new node has joined, are not noticed.

That tester found the argument sound for the same disk, options and silence. A node writes nothing outside the paths that it is given, and a snapshot of the whole machine would take any mark back with it. A second tester pointed out that a `--secret-file` outside the folder is a place for a mark too. A founder without `--token-file` now leaves it there. A secret often lies where the node cannot write, so that holds up no founding, unlike with a token. The test has that case, which failed before. A tester of that showed three gaps: a secret in a folder that the first start has yet to make, a token file inside the node's folder beside a secret outside, and a `--token-file` that is given only at the first start. We first chose the better of the two places, which left the third. A mark now lies in both. The tester's script failed before; `FoundingMarkTest.markIsFoundByEitherFileAlone` uses a method that the old code lacks.
