# A purge that starts again erases what was removed after it began

**State:** fixed

**Test:** `PurgeTest.purgeThatStartsAgainSparesWhatWasRemovedSinceItsFirstTry`

An independent model-run tester of the core found it in the fix of [purge-made-twice](purge-made-twice.md). A sample was removed while `purge` was rebuilding. Then the purge's node was killed, or somebody ran `versions --days 90`. The same command went on, erased that sample too, and ended the versions that showed it.

**Cause.** What a purge spares was known only to the try that was running. A voided try is sent again with a new id and a new index, and the next node took the purge to begin then.

**Fix.** The command reads the newest version once, and sends it with every try as `spare_after`. A node finds from the records whether a sample or track has been removed since that version, and says so in the commit.

**Ways that were weighed.**

- Stopping with an error, in place of starting again, is smaller. But one killed node would then fail a command, and steady removals would starve it again.
- Letting the catalog look at the records as it commits needs no new field. But with `--keep 1` they may have ended during the build, and the purge would then count as clean while its files hold the sample.

**Left.** `--end-pins` also ends a pin that is made while the purge runs, which is what it says.
