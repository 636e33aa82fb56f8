# `--recover` uses a version's number again if a log is damaged in the middle

**State:** fixed

**Test:** `DamagedLogTest.versionBehindTheDamageIsNotMadeAgain`, `everyDamagedByteIsNoticed`, `logWithoutItsSnapshotLacksSomething`, `SeatFoldersTest.segmentThatGrowsWhileItIsReadIsNotTakenForDamaged`

An independent model-run tester of the fixes found it, in two runs of two. Of three voters one lagged, one was lost, and the third had a bad byte in its log and another in its saved state. The cluster resumed at version 1 without the leap, and made a second version 2. The first test shows that it needs no `--recover`: a lone voter did the same.

**Cause.** `SeatFolders.read` gave the shortened log without saying that it lacked anything, since the torn end that a crash leaves looks the same. `Regrouping` then counted that voter as sound.

**Fix.** A log lacks something if any byte after the last entry that could be read is not zero, or if an entry's index leaves a gap. What can be read is still used. The second test spoils every byte of a real log in turn, in two ways. Both tests failed before.

**Tries and wrong guesses.** The first idea was to ask the node's note `version-seen`, but that lags behind the log as the saved state does. The second was to flag a log whenever Ratis throws. As I recall its reader, it only warns of a length that points past the file, so the check is our own and does not depend on that.

**Cost.** A torn end counts as damage, since a spoilt last entry may have been acknowledged. So a power cut in the middle of a write on a majority of the voters, or on the only one, makes the version leap by 1,000,000 though nothing was lost.

**Left.** A log whose last entries are all zeros or cut off between two entries is a rolled-back one, which no node can tell by itself.

**What its own tester found.** An independent model-run tester showed two faults in this fix. A log whose snapshot file was gone still counted as that of a voter not yet admitted; entries without a snapshot now count as a loss. And `purge --verify --wait 0` gave a false alarm in one call of ten, since the check read the live segment a second time and took a new entry for damage; it now measures the segment first. Each has a test that failed before.
