# A load that adds no text is acknowledged while ranges have one copy

**State:** fixed

**Test:** `CopiesTest.loadThatAddsNoTextLeavesTwoCopiesOfEveryRange`

Found by an independent model-run tester of durability. One of three nodes died with its disk. Four seconds later a genome that was already stored was loaded under another name, and acknowledged. The dead node's suffix ranges still had one copy, so the loss of one more disk lost the new sample's seeks for good.

**Cause.** `BuildSteps` left out sections that gained no entries, so the table had no rows for them. And a row without new files counted the catalog's replicas that seemed up, asked none of them, and named no holders in the commit.

**Fix.** `Build.finish` makes a row for every range that stays, whatever the steps did. A row without new files is done only once two nodes have answered an order to have its files. The commit names them, and the catalog counts them as it counts any holders. Such an addition takes no replica away.

**Tries.** The first plan was one list of live nodes in the commit. It would have trusted the failure detector, to which a node that died a second ago is up, and would have missed a replica that has lost a file. The test's second case is that. Making the catalog insist that a commit names every range was considered and left out: `Build.finish` is the only writer of such commits.

The fault harness now judges this too, as `TWO_COPIES`.

**Script.** Exit 1 before, 0 after.

**Cost.** Two small orders for each range that a load does not touch. A load now waits for, or fails without, a replica of every range, as the manual always said.
