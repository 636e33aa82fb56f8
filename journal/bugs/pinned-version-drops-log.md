# With a pinned version, a restart of all nodes can drop the log's last changes

**State:** fixed

**Test:** `RegroupingTest.logInWhichAPinnedVersionHasSinceBeenReplacedIsNoFork`

An independent model-run tester of the fixes found it on real nodes. No release had it. The voters' saved states were behind their logs, and the saved version was pinned. After a restart of all nodes the catalog resumed from the saved state, and acknowledged changes were gone.

**Cause.** Two fixes that were each right. [One](rolled-back-founder.md) takes a log for a fork if its record of the saved version is not the saved record. [The other](small-operator-commands.md) later gave that record a field which is set once the next version ends. So a log that had simply gone further looked like a fork.

**Fix.** Only the number and the date of the commit are compared. The other places that compare versions, `LostVersions` and `Rivalry`, did so already.

**What went wrong on the way.** The new field was added without looking for who compares whole records, and no test had a pin and a lagging saved state together. The test fails without the fix.

**Shown again.** Three real nodes were killed after a pin and two removals, and their saved states put back to the time of the pin. Before the fix they resumed at version 1 with both samples back, and after it at version 3.
